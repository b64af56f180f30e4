package io.fencepost.node.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.node.charter.Charters;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.ReplicaReport;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VoterAdviceTest {
  @ParameterizedTest
  @CsvSource({"abc, ''", "abcabc, ''", "aaa, ''", "---, ''", "aab, a", "aa-, a", "abab, ab"})
  void warnsOfEachZoneThatHoldsAMajority(String zones, String fatal) {
    ClusterStatus status = StatusSummary.of(PlacementSummary.viewOf(charterIn(zones)), List.of());

    assertThat(status.warnings())
        .filteredOn(it -> it.startsWith("The loss of zone "))
        .map(it -> it.split(" ", -1)[4])
        .containsExactlyElementsOf(fatal.chars().mapToObj(Character::toString).toList());
  }

  @Test
  void aNodeIsNotUpWhileAnyGroupHasSuspendedIt() {
    NodeReport.Builder leader = NodeReport.newBuilder().setName("n0");
    leader
        .getPlacementBuilder()
        .setRole(ReplicaReport.Role.LEADER)
        .setCommittedIndex(9)
        .addSuspended("n1");
    NodeReport unaware = NodeReport.newBuilder().setName("n1").build();

    ClusterStatus status =
        StatusSummary.of(
            PlacementSummary.viewOf(charterIn("abc")), List.of(unaware, leader.build()));

    assertThat(status.nodes().get(1).state()).isEqualTo("catching_up");
    assertThat(status.placement().voters()).containsExactlyInAnyOrder("n0", "n2");
    assertThat(status.warnings()).anyMatch(it -> it.startsWith("n1 is suspended"));
  }

  /** A node for each letter, which names its zone. A dash names none. */
  private static Charter charterIn(String zones) {
    List<Member> members =
        IntStream.range(0, zones.length())
            .mapToObj(
                n ->
                    Member.newBuilder()
                        .setName("n" + n)
                        .setAddress("n" + n + ":1")
                        .setReplicationAddress("n" + n + ":2")
                        .setZone(zones.substring(n, n + 1).replace("-", ""))
                        .build())
            .toList();
    return Charters.draft("c", members, 2 * members.size(), Map.of("records", "db:1"));
  }
}
