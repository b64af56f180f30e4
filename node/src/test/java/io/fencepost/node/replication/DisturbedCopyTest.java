package io.fencepost.node.replication;

import static io.fencepost.node.replication.Sites.await;
import static io.fencepost.node.replication.Sites.awaitAt;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import io.fencepost.node.Stalls;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The empty replica c copies a's snapshot, and is held in the middle of its table. */
class DisturbedCopyTest {
  private final CompletableFuture<Callable<?>> heldPart = new CompletableFuture<>();
  private final List<GetFileRequest> laterParts = new CopyOnWriteArrayList<>();

  @TempDir Path folder;
  private Sites sites;
  private Site a;
  private Site c;

  @BeforeEach
  void beginACopy() throws IOException {
    sites = new Sites(folder, 3);
    sites.found();
    a = sites.get(0);
    c = sites.get(2);
    Sites.snapshot(a);
    sites.write("second");
    Sites.snapshot(a);
    sites.awaitEverywhere("first", "second");
    c.stop();
    c.wipeDisk();
    Network.holdsPart =
        (part, send) -> {
          if (heldPart.isDone()) {
            laterParts.add(part);
          }
          return part.getOffset() > 0 && heldPart.complete(send);
        };
    c.start();
    await().until(heldPart::isDone);
  }

  @AfterEach
  void close() {
    Network.holdsPart = (part, send) -> false;
    sites.close();
  }

  @Test
  void aCopyGoesOnAfterALateHeartbeat() throws Exception {
    a.cutTo(c, AppendEntriesRequest.class);
    Stalls.outlast();
    await().until(() -> c.engine().getLeaderId() == null);
    sites.heal();
    await().until(() -> c.engine().getLeaderId() != null);

    heldPart.join().call();

    sites.awaitEverywhere("first", "second");
    assertThatTheCopyWentOn();
  }

  @Test
  void aCopyGoesOnThoughTheLeaderLostItsCallForSeconds() throws Exception {
    a.cutTo(c, Object.class);
    Stalls.outlast();
    a.engine().client().closeConnection(c.engine().getServerId().getEndpoint());
    sites.write("third");
    int saves = a.state().saves.get();
    a.log().snapshot();

    heldPart.join().call();
    await().until(() -> laterParts.size() >= 4 || c.state().loads.get() > 0);
    assertThat(a.state().saves).as("snapshots that end the copy's use").hasValue(saves);
    sites.heal();

    sites.awaitEverywhere("first", "second", "third");
    assertThatTheCopyWentOn();
  }

  @Test
  void aDeadLeaderIsReplacedWithTheVoteOfTheOneThatCopies() {
    sites.cutOff(a);

    await().until(sites.get(1)::leads);
    a.stop();
    await().alias("the copy to end with its term").until(() -> !c.engine().isReceivingSnapshot());
    sites.write("third");
    awaitAt(sites.named("bc"), "first", "second", "third");
  }

  private void assertThatTheCopyWentOn() {
    assertThat(laterParts)
        .as("parts that were fetched again")
        .noneMatch(part -> part.getFilename().equals(Values.TABLE) && part.getOffset() == 0);
  }
}
