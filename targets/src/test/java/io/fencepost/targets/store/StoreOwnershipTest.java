package io.fencepost.targets.store;

import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.FenceStamp;
import io.fencepost.protocol.FenceState;
import io.fencepost.protocol.StampRequest;
import io.fencepost.protocol.WriteBatch;
import io.fencepost.targets.FenceOwner;
import io.fencepost.targets.Owner;
import io.fencepost.targets.Ownership;
import io.fencepost.targets.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreOwnershipTest implements Ownership {
  @TempDir Path data;
  private final List<Target> targets = new ArrayList<>();
  private StoreServer server;

  @BeforeEach
  void start() throws IOException {
    server = StoreServer.start(data, "127.0.0.1:0", HistoryMode.FULL);
  }

  @AfterEach
  void stop() {
    targets.forEach(Target::close);
    server.close();
  }

  @Override
  public Target connectAs(FenceOwner owner) {
    Target target = DividedStore.connect(server.address(), owner);
    targets.add(target);
    return target;
  }

  @Test
  void aBatchThatWaitsWhileTheStampChangesIsRefused(@TempDir Path other) throws Exception {
    FenceStamp old = new Owner(7, 1).stamp().orElseThrow();
    WriteBatch batch = WriteBatch.newBuilder().setStamp(old).addWrites(write("a", 1, 0)).build();
    StampRequest takeOver =
        StampRequest.newBuilder()
            .setSeen(FenceState.newBuilder().setStamp(old))
            .setWanted(new Owner(8, 1).stamp().orElseThrow())
            .build();
    CompletableFuture<String> outcome = new CompletableFuture<>();
    try (StoreFiles files = StoreFiles.open(other, HistoryMode.FULL);
        Committer committer = new Committer(files)) {
      files.stamp(StampRequest.newBuilder().setWanted(old).build());

      committer.betweenGroups(
          () -> {
            committer.offer(
                batch,
                () -> false,
                it -> outcome.complete("judged"),
                () -> outcome.complete("refused"));
            return files.stamp(takeOver);
          });

      assertThat(outcome.get()).isEqualTo("refused");
    }
  }

  @Test
  void aPauseOutlastsARestart() throws IOException {
    Owner owner = new Owner(7, 1);
    connectAs(owner).apply(List.of()).join();
    owner.paused = true;
    connectAs(owner).markPause().join();
    stop();
    start();

    assertThatThrownBy(() -> connectAs(owner).apply(List.of(write("a", 1, 0))).join())
        .hasMessageContaining("paused");
  }

  @Test
  void theStampOutlastsARestart() throws IOException {
    connectAs(new Owner(7, 1)).apply(List.of()).join();
    stop();
    start();

    assertThatThrownBy(() -> connectAs(new Owner(8, 1)).apply(List.of()).join())
        .hasMessageContaining("belongs to another");
    Ownership.assertApplies(connectAs(new Owner(7, 1)), write("a", 1, 0));
  }
}
