package io.fencepost.node.replication;

import static io.fencepost.node.replication.Sites.await;
import static io.fencepost.node.replication.Sites.forAWhile;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.protobuf.Message;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.ReplicaReport.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an override in the charter does to replicas, all of which have just been stopped. */
class ShutOutTest {
  private Sites sites;
  private Site a;
  private List<Site> others;

  @BeforeEach
  void foundAndStop(@TempDir Path folder) throws IOException {
    sites = new Sites(folder, 3);
    sites.found();
    sites.awaitEverywhere("first");
    sites.all.forEach(Site::stop);
    a = sites.get(0);
    others = sites.all.subList(1, 3);
  }

  @AfterEach
  void stop() {
    sites.close();
  }

  @Test
  void aSilentNodeThatReturnsIsNotHeardUntilTheOverrideIsFinished() {
    Charter during = Overrides.add(sites.charter, List.of("a"), 1L << 50);
    others.forEach(site -> site.start(during, false));
    a.start();
    forAWhile(() -> sites.all.stream().allMatch(ShutOutTest::waits));

    others.forEach(site -> site.override("a"));
    sites.write("second");
    assertThat(sites.leader().report().getTerm()).isGreaterThan(Overrides.lastTerm(during));
    assertThat(a.report().getRole()).isEqualTo(Role.WAITING);

    Charter after = during.toBuilder().clearShutOut().build();
    sites.all.forEach(site -> site.replication().adopt(after));
    sites.awaitEverywhere("first", "second");
  }

  @Test
  void aNodeThatNeverTellsOfTheOverrideIsSentNothing() {
    Charter after = Overrides.add(sites.charter, List.of(), 0);
    others.forEach(site -> site.start(after, false));
    others.forEach(site -> site.override("a"));
    sites.write("second");

    a.start();

    forAWhile(
        () -> {
          assertThat(a.values()).as("what the older node holds").doesNotContain("second");
          return true;
        });
    a.replication().adopt(after);
    sites.awaitEverywhere("first", "second");
  }

  /** As one of an older version does, which knows nothing of being shut out. */
  @Test
  void aSilentNodeThatCallsAllTheSameGetsNoVoteAndNoAcknowledgement() {
    Charter during = Overrides.add(sites.charter, List.of("a"), 0);
    others.forEach(site -> site.start(during, false));
    others.forEach(site -> site.override("a"));
    Group group = new Group(new Roster(during), during.getShards(0), others.get(0).member);
    GuardedNode b =
        (GuardedNode) NodeManager.getInstance().get(group.id(), Group.peer(group.self()));
    long term = 1L << 52;

    Message vote =
        b.handleRequestVoteRequest(
            RequestVoteRequest.newBuilder()
                .setGroupId(group.id())
                .setServerId(Roster.addressOf(a.member))
                .setPeerId(group.self())
                .setPreVote(false)
                .setTerm(term)
                .setLastLogTerm(term - 1)
                .setLastLogIndex(1_000)
                .build());
    Message heartbeat =
        b.handleAppendEntriesRequest(
            AppendEntriesRequest.newBuilder()
                .setGroupId(group.id())
                .setServerId(Roster.addressOf(a.member))
                .setPeerId(group.self())
                .setTerm(term)
                .setPrevLogTerm(0)
                .setPrevLogIndex(0)
                .setCommittedIndex(0)
                .build(),
            new RpcRequestClosure(null, null));

    assertThat(((RequestVoteResponse) vote).getGranted()).as("the vote").isFalse();
    assertThat(heartbeat).isInstanceOf(ErrorResponse.class);
  }

  @Test
  void aGroupThatCannotDoWithoutTheSilentNodesTakesThemBack() {
    Charter during = Overrides.add(sites.charter, List.of("b", "c"), 0);
    a.start(during, false);
    others.forEach(Site::start);
    await().until(() -> sites.all.stream().anyMatch(Site::leads));
  }

  private static boolean waits(Site site) {
    assertThat(site.report().getRole()).as("the role of a replica").isEqualTo(Role.WAITING);
    return true;
  }
}
