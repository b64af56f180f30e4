package io.fencepost.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

/** Each batch holds entry 1,001. */
class CatchUpPaceTest {
  private static final int FULL_BYTES = 512 << 10;

  @Test
  void oldEntriesWaitUntilReplayIsNear() {
    assertThat(CatchUpPace.isEarly(batch(FULL_BYTES, 5_000), 100)).isTrue();
    assertThat(CatchUpPace.isEarly(batch(FULL_BYTES, 5_000), 990)).isFalse();
  }

  @Test
  void entriesThatACallerMayWaitForNeverWait() {
    assertThat(CatchUpPace.isEarly(batch(FULL_BYTES, 1_000), 100)).isFalse();
  }

  @Test
  void smallBatchesNeverWait() {
    assertThat(CatchUpPace.isEarly(batch(10_000, 5_000), 100)).isFalse();
  }

  @Test
  void aReplayThatStandsStillDoesNotHoldTheWireForGood() {
    CatchUpPace.awaitRoom(batch(FULL_BYTES, 5_000), () -> 100);
  }

  private static AppendEntriesRequest batch(int bytes, long committedIndex) {
    return AppendEntriesRequest.newBuilder()
        .setPrevLogIndex(1_000)
        .setCommittedIndex(committedIndex)
        .addEntries(EntryMeta.newBuilder().setTerm(1).setType(EntryType.ENTRY_TYPE_DATA))
        .setData(ByteString.copyFrom(new byte[bytes]))
        .buildPartial();
  }
}
