package io.fencepost.node.replication;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a leader's snapshot, from its offer to the answer. A leader whose call has failed
 * drops the reader that the follower fetches from, and offers the same files under a new one. The
 * copy then goes on from that reader, and answers that call.
 */
final class IncomingCopy extends RpcRequestClosure {
  /** For so long may every try to fetch a part fail. The leader keeps its log no longer. */
  static final Duration PATIENCE = Duration.ofSeconds(30);

  /** Three tries, which is what JRaft would make. */
  static final Duration BRIEF_PATIENCE = Duration.ofMillis(1_500);

  private static final ErrorResponse TRY_AGAIN = error(RaftError.EAGAIN, "The part did not come.");
  private static final ErrorResponse GIVEN_UP = error(RaftError.ECANCELED, "The copy is given up.");
  private static final ErrorResponse REPEATED = error(RaftError.EINTR, "The offer was repeated.");

  private final InstallSnapshotRequest offer;
  private final BooleanSupplier couldLead;
  private long reader;
  private RpcRequestClosure call;
  private OptionalLong failingSinceNanos = OptionalLong.empty();
  private boolean givenUp;
  private volatile boolean answered;

  /**
   * @param couldLead whether this replica might win an election, for which JRaft does not let it
   *     stand until the copy is over
   */
  IncomingCopy(InstallSnapshotRequest offer, RpcRequestClosure call, BooleanSupplier couldLead) {
    super(null, InstallSnapshotResponse.getDefaultInstance());
    this.offer = offer;
    this.call = call;
    this.couldLead = couldLead;
    reader = readerOf(offer);
  }

  /** Says whether the offer is of the same files. Each node has its own, under the same names. */
  synchronized boolean adopt(InstallSnapshotRequest again, RpcRequestClosure itsCall) {
    if (answered
        || again.getTerm() != offer.getTerm()
        || !again.getServerId().equals(offer.getServerId())
        || !again.getMeta().equals(offer.getMeta())) {
      return false;
    }
    // A leader numbers its readers in order, but its calls may overtake each other here.
    if (readerOf(again) < reader) {
      itsCall.sendResponse(REPEATED);
    } else {
      call.sendResponse(REPEATED);
      call = itsCall;
      reader = readerOf(again);
    }
    return true;
  }

  @Override
  public synchronized void sendResponse(Message answer) {
    if (!answered) {
      answered = true;
      call.sendResponse(answer);
    }
  }

  boolean isAnswered() {
    return answered;
  }

  /** JRaft knows only the first reader. */
  boolean owns(GetFileRequest part) {
    return part.getReaderId() == readerOf(offer);
  }

  synchronized GetFileRequest fromLatestReader(GetFileRequest part) {
    return part.toBuilder().setReaderId(reader).build();
  }

  /** For all its files at once. JRaft would try the rest, and only then throw them away. */
  synchronized void giveUp() {
    givenUp = true;
  }

  synchronized boolean isGivenUp() {
    return givenUp;
  }

  /** Has JRaft ask again, a second later, for a part that did not come. */
  InvokeCallback retrying(InvokeCallback engine) {
    return new InvokeCallback() {
      @Override
      public void complete(@Nullable Object answer, @Nullable Throwable error) {
        engine.complete(judge(answer, System.nanoTime()), null);
      }

      @Override
      public Executor executor() {
        return engine.executor();
      }
    };
  }

  /** What JRaft is told of that answer, or of none. */
  synchronized Object judge(@Nullable Object answer, long nowNanos) {
    if (answer != null && !lacksReader(answer)) {
      failingSinceNanos = OptionalLong.empty();
      return answer;
    }
    long sinceNanos = failingSinceNanos.orElse(nowNanos);
    failingSinceNanos = OptionalLong.of(sinceNanos);
    Duration patience = couldLead.getAsBoolean() ? BRIEF_PATIENCE : PATIENCE;
    givenUp |= nowNanos - sinceNanos > patience.toNanos();
    return givenUp ? GIVEN_UP : TRY_AGAIN;
  }

  private static boolean lacksReader(Object answer) {
    return answer instanceof ErrorResponse error
        && error.getErrorCode() == RaftError.ENOENT.getNumber();
  }

  private static long readerOf(InstallSnapshotRequest offer) {
    return Long.parseLong(offer.getUri().substring(offer.getUri().lastIndexOf('/') + 1));
  }

  private static ErrorResponse error(RaftError code, String message) {
    return ErrorResponse.newBuilder().setErrorCode(code.getNumber()).setErrorMsg(message).build();
  }
}
