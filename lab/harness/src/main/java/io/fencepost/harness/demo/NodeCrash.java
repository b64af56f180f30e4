package io.fencepost.harness.demo;

import io.fencepost.client.Fencepost;
import io.fencepost.harness.audit.Writers;
import io.fencepost.harness.cluster.LocalCluster;

/** A leader is killed with updates in flight. */
final class NodeCrash implements Act {
  @Override
  public String title() {
    return "A node is killed";
  }

  @Override
  public void play(Stage stage, Narrator narrator) {
    narrator.explain(
        """
        With the wards at work again, a node that leads some of the patients gets SIGKILL. The
        client library finds the new leader, and finds out what became of the updates in flight.
        """);
    LocalCluster cluster = stage.cluster();
    String patient = Stage.PATIENTS.get(0);
    try (Fencepost client = stage.connect()) {
      Writers wards = stage.startWards(client);
      try (wards) {
        wards.awaitMore(500);
        String victim = cluster.leaderOf(patient);
        cluster.kill(victim);
        narrator.event(victim, "is killed");
        narrator.event(cluster.leaderOf(patient), "takes over");
        long savedBefore = wards.saved();
        wards.awaitMore(2_000);
        narrator.event("wards", "save %,d updates on two nodes", wards.saved() - savedBefore);
        cluster.start(victim);
        cluster.awaitCaughtUp();
        narrator.event(victim, "is started again, and has caught up");
      }
      narrator.blankLine();
      narrator.check(
          stage.audit().checkReads(client).isEmpty(),
          "All %,d updates were saved, and no writer saw an error. The longest wait was %.1f s.",
          wards.saved(),
          wards.longestWait().toMillis() / 1e3);
    }
  }
}
