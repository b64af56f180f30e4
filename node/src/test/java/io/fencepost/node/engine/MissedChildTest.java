package io.fencepost.node.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.node.base.DurableFiles;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.raft.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node d opens the child of a split that it has missed, and hears none of the other voters. */
class MissedChildTest {
  private static final ShardLayout CHILD = ShardLayout.newBuilder().setId(1).build();

  @TempDir Path root;
  private LocalEngines nodes;

  @BeforeEach
  void startWithNotes() throws IOException {
    nodes = new LocalEngines(root);
    Files.createDirectory(nodes.notesOf("d"));
    nodes.start("d");
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void itNeedsNoGuardIfItsNotesAreOlderThanTheChild() throws IOException {
    confirm(Charter.getDefaultInstance());
    restart();

    assertThat(openChild()).isEqualTo(Role.FOLLOWER);
  }

  @Test
  void itDoesIfTheChildIsOlderThanTheNotes() throws IOException {
    confirm(Charter.newBuilder().addShards(CHILD).build());

    assertThat(openChild()).isEqualTo(Role.RECOVERING);
  }

  @Test
  void itDoesAfterAReboot() throws IOException {
    confirm(Charter.getDefaultInstance());
    nodes.stop("d");
    DurableFiles.deleteTree(nodes.notesOf("d"));
    Files.createDirectory(nodes.notesOf("d"));
    nodes.start("d");

    assertThat(openChild()).isEqualTo(Role.RECOVERING);
  }

  @Test
  void itDoesIfAnotherDiskHasHadTheChild() throws IOException {
    confirm(Charter.getDefaultInstance());
    Words first = new Words();
    openChild(first);
    ReplicaHost host = first.log.host();
    LocalEngines.eventually().until(() -> !host.inspect(raft -> raft.awaitsSync()));
    nodes.stop("d");
    nodes.wipe("d");
    nodes.start("d");

    assertThat(openChild()).isEqualTo(Role.RECOVERING);
  }

  private void confirm(Charter charter) {
    nodes.engineOn("d").charterConfirmed(charter);
  }

  private void restart() {
    nodes.stop("d");
    nodes.start("d");
  }

  private Role openChild() throws IOException {
    return openChild(new Words());
  }

  private Role openChild(Words state) throws IOException {
    Engine engine = nodes.engineOn("d");
    engine.markNeverHeld(CHILD.getId(), root);
    return engine.open(CHILD, root, false, state).host().status().role();
  }
}
