package io.fencepost.node.charter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Member;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChartersTest {
  private static final Map<String, String> DATABASES = Map.of("records", "db:1");

  @Test
  void spreadsEqualShardsOverConsecutiveNodes() {
    Charter charter = Charters.draft("c", members("a", "b", "c", "d"), 4, DATABASES);

    assertThat(charter.getShardsList())
        .allMatch(it -> it.getRange().getUntil() - it.getRange().getFrom() == KeyHash.SPACE / 4)
        .extracting(it -> String.join("", it.getReplicasList()))
        .containsExactly("abc", "bcd", "cda", "dab");
    assertThat(charter.getDatabases(0).getId()).isEqualTo(1);
  }

  @Test
  void keepsTheReplicasOfEachGroupInDifferentZones() {
    List<Member> members =
        members("a1", "a2", "b1", "b2", "c1", "c2").stream()
            .map(it -> it.toBuilder().setZone(it.getName().substring(0, 1)).build())
            .toList();
    Charter charter = Charters.draft("c", members, 6, DATABASES);

    assertThat(Stream.concat(charter.getShardsList().stream(), Stream.of(charter.getPlacement())))
        .allMatch(
            it -> it.getReplicasList().stream().map(n -> n.charAt(0)).distinct().count() == 3);
    assertThat(members)
        .allMatch(
            member ->
                charter.getShardsList().stream()
                        .filter(it -> it.getReplicasList().contains(member.getName()))
                        .count()
                    == 3);
  }

  @Test
  void refusesWhatCouldNotWork() {
    assertThatThrownBy(() -> Charters.draft("c", members("a", "a"), 1, DATABASES))
        .hasMessageContaining("Two nodes are called a");
    assertThatThrownBy(() -> Charters.draft("c", members("a"), 0, DATABASES))
        .hasMessageContaining("shards");
    assertThatThrownBy(() -> Charters.draft("c", members("a"), 1, Map.of("a/b", "db:1")))
        .hasMessageContaining("'a/b' is not allowed");
    assertThatThrownBy(() -> Charters.draft("c", members("a"), 1, Map.of("a", "db:1", "b", "db:1")))
        .hasMessageContaining("Two databases are at db:1");
    Charter withAGap =
        Charters.draft("c", members("a"), 2, DATABASES).toBuilder().removeShards(1).build();
    assertThatThrownBy(() -> Charters.checked(withAGap)).hasMessageContaining("every key");
  }

  @ParameterizedTest
  @CsvSource({"b:1,[fd00:10:4]:7401", "b:1,0.0.0.0:7401", "[fd00:10:4]:7400,b:2", "b_1:1,b:2"})
  void anAddressThatCannotBeUsedIsNotLetInButBlocksNothingOnceItIs(String api, String replication) {
    Charter before = Charters.draft("c", members("a"), 1, DATABASES);
    Charter.Builder next = before.toBuilder();
    next.addMembersBuilder().setName("b").setAddress(api).setReplicationAddress(replication);
    Charter inherited = next.build();

    assertThatThrownBy(() -> Charters.checkedAfter(before, inherited))
        .hasMessageContaining("cannot be used");
    Charters.checkedAfter(inherited, next.setVersion(2).build());
  }

  @Test
  void norIsThatOfAStoreWhichCanStillBeClosedAndRemoved() {
    Charter before = Charters.draft("c", members("a"), 1, DATABASES);
    Charter.Builder next = before.toBuilder();
    next.addDatabasesBuilder().setId(2).setName("lab").setAddress("lab_store:1");
    next.addDatabasesBuilder().setId(3).setName("beds").setAddress("bed_store:1");
    Charter inherited = next.build();
    next.removeDatabases(2).getDatabasesBuilder(1).setClosed(true).setChangedIn(5);

    assertThatThrownBy(() -> Charters.checkedAfter(before, inherited))
        .hasMessageContaining("lab is not an address");
    Charters.checkedAfter(inherited, next.build());
  }

  @Test
  void takesIpv6Addresses() {
    Charters.checkMember(
        Member.newBuilder().setAddress("[fd00::4]:1").setReplicationAddress("[::1]:2").build());
  }

  private static List<Member> members(String... names) {
    return Stream.of(names)
        .map(
            it ->
                Member.newBuilder()
                    .setName(it)
                    .setAddress(it + ":1")
                    .setReplicationAddress(it + ":2")
                    .build())
        .toList();
  }
}
