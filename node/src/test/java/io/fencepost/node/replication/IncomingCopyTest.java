package io.fencepost.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.google.protobuf.Message;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class IncomingCopyTest {
  private static final Message DONE =
      InstallSnapshotResponse.newBuilder().setTerm(3).setSuccess(true).build();

  private final Map<String, Message> answers = new HashMap<>();
  private boolean couldLead;
  private final IncomingCopy copy =
      new IncomingCopy(offer(3, 100, 7), call("first"), () -> couldLead);

  @Test
  void theLatestOfferOfTheSameFilesGetsTheFetchesAndTheAnswer() {
    assertThat(copy.adopt(offer(3, 100, 9), call("latest"))).isTrue();
    assertThat(copy.adopt(offer(3, 100, 8), call("overtaken"))).isTrue();
    GetFileRequest part =
        GetFileRequest.newBuilder()
            .setReaderId(7)
            .setFilename("f")
            .setOffset(0)
            .setCount(1)
            .build();
    assertThat(copy.owns(part)).isTrue();
    assertThat(copy.fromLatestReader(part).getReaderId()).isEqualTo(9);

    copy.sendResponse(DONE);

    assertThat(answers).containsEntry("latest", DONE);
    assertThat(answers.get("first")).isInstanceOf(ErrorResponse.class);
    assertThat(answers.get("overtaken")).isInstanceOf(ErrorResponse.class);
    assertThat(copy.adopt(offer(3, 100, 10), call("too late"))).isFalse();
  }

  @Test
  void noOtherFilesAreMixedIn() {
    assertThat(copy.adopt(offer(4, 100, 9), call("a"))).as("another leader's files").isFalse();
    assertThat(copy.adopt(offer(3, 101, 9), call("b"))).as("a later snapshot").isFalse();
    InstallSnapshotRequest rival = offer(3, 100, 9).toBuilder().setServerId("rival:1").build();
    assertThat(copy.adopt(rival, call("c"))).as("a rival's files in the same term").isFalse();
  }

  @Test
  void onlyALongRunOfFailuresEndsIt() {
    assertThat(failAt(0)).isEqualTo(RaftError.EAGAIN);
    assertThat(failAt(29)).isEqualTo(RaftError.EAGAIN);
    copy.judge(GetFileResponse.getDefaultInstance(), TimeUnit.SECONDS.toNanos(30));
    assertThat(failAt(100)).isEqualTo(RaftError.EAGAIN);

    assertThat(failAt(131)).isEqualTo(RaftError.ECANCELED);
    assertThat(copy.isGivenUp()).isTrue();
  }

  @Test
  void aReplicaThatCouldLeadMakesOnlyThreeTries() {
    couldLead = true;

    assertThat(failAt(0)).isEqualTo(RaftError.EAGAIN);
    assertThat(failAt(1)).isEqualTo(RaftError.EAGAIN);
    assertThat(failAt(2)).isEqualTo(RaftError.ECANCELED);
  }

  private RaftError failAt(int seconds) {
    ErrorResponse told = (ErrorResponse) copy.judge(null, TimeUnit.SECONDS.toNanos(seconds));
    return RaftError.forNumber(told.getErrorCode());
  }

  private RpcRequestClosure call(String name) {
    return new RpcRequestClosure(null, null) {
      @Override
      public void sendResponse(Message answer) {
        assertThat(answers.put(name, answer)).isNull();
      }
    };
  }

  private static InstallSnapshotRequest offer(long term, long index, long reader) {
    return InstallSnapshotRequest.newBuilder()
        .setGroupId("group")
        .setServerId("leader:1")
        .setPeerId("follower:1")
        .setTerm(term)
        .setMeta(SnapshotMeta.newBuilder().setLastIncludedIndex(index).setLastIncludedTerm(1))
        .setUri("remote://leader:1/" + reader)
        .build();
  }
}
