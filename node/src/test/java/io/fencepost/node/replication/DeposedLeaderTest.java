package io.fencepost.node.replication;

import static io.fencepost.node.replication.Sites.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.ReplicaReport.Role;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The attack that needs no vote, and so beats a guard on votes alone. */
class DeposedLeaderTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRolledBackFollowerDoesNotAcknowledgeTheLeaderOfItsOldTerm(
      boolean noted, @TempDir Path folder) throws Exception {
    try (Sites sites = new Sites(folder, 3)) {
      sites.keepNotesIf(noted);
      sites.found();
      Site a = sites.get(0);
      Site b = sites.get(1);
      Site c = sites.get(2);
      b.stop();
      b.keepOldDisk();
      b.start();
      await().until(() -> b.report().getRole() == Role.FOLLOWER && a.leads());

      long oldTerm = a.state().term;
      a.stopClock();
      sites.cutOff(a);
      await()
          .until(
              () -> {
                sites.all.stream()
                    .filter(site -> site != a && site.leads())
                    .forEach(site -> site.propose("x"));
                return b.values().contains("x") && c.values().contains("x");
              });

      b.stop();
      b.restoreOldDisk();
      c.cutTo(b, Object.class);
      assertThat(a.state().term).isEqualTo(oldTerm);
      AtomicBoolean confirmed = new AtomicBoolean();
      a.propose("y");
      a.healTo(b);
      b.healTo(a);
      b.start();
      await()
          .until(
              () -> {
                a.log().confirm(oldTerm, () -> confirmed.set(true));
                return a.report().getTerm() > oldTerm || a.values().contains("y");
              });
      assertThat(a.values()).doesNotContain("y");
      assertThat(confirmed).isFalse();

      sites.heal();
      sites.awaitEverywhere("first", "x");
    }
  }
}
