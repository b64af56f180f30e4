package io.fencepost.targets;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.SeenRows;
import io.fencepost.protocol.Write;
import org.jspecify.annotations.Nullable;

/** Decides whether a write may be applied. Every kind of target judges by it. */
public final class FenceRule {
  private FenceRule() {}

  /** The answer to a write, given the token and the value that the database holds. */
  public static Answer judge(Write write, long held, ByteString value) {
    boolean compared = write.getKind() == Write.Kind.RESTORE || seemsRepeated(write, held);
    Answer answer =
        judge(write, held, !value.isEmpty(), compared && !write.getValue().equals(value));
    return answer.getVerdict() == Verdict.APPLIED
        ? SeenRows.refusal(write, held, value, ByteString::equals).orElse(answer)
        : answer;
  }

  /**
   * The data token once that write is applied. It stays behind from a give-up until the next value.
   */
  public static long dataTokenAfter(Write write, long dataToken) {
    boolean staysBehind =
        write.getKind() == Write.Kind.TOKEN_ONLY
            && (givesUp(write) || dataToken < write.getPrevious());
    return staysBehind ? dataToken : write.getToken();
  }

  /** Whether it brings the token of an update that an operator has given up. */
  public static boolean givesUp(Write write) {
    return write.getKind() == Write.Kind.TOKEN_ONLY
        && write.getEventsCount() == 0
        && !write.getRepair()
        && !write.getIsSuperseded();
  }

  /** Whether it is an update under the very token that the database has. */
  public static boolean seemsRepeated(Write write, long held) {
    return write.getKind() == Write.Kind.UPDATE && write.getToken() == held;
  }

  /**
   * The same, for a database that reads values only where they matter.
   *
   * @param hasRow need only be right for a first write of an entity without a token
   * @param differs whether the write is a restore or {@link #seemsRepeated}, and the database is
   *     known to hold another value. Only that lets a restore pass under the token that the
   *     database has, and so only once.
   */
  public static Answer judge(Write write, long held, boolean hasRow, boolean differs) {
    if (write.getFirst() && write.getPrevious() == 0 && held == 0 && hasRow) {
      return Answer.newBuilder()
          .setVerdict(Verdict.UNADOPTED)
          .setMessage("The database holds a row that was never adopted. It was left as it is.")
          .build();
    }
    Answer.Builder answer = Answer.newBuilder().setToken(held);
    String flaw = flawOf(write);
    if (flaw != null) {
      return answer.setVerdict(Verdict.REJECTED).setMessage(flaw).build();
    }
    boolean restores = write.getKind() == Write.Kind.RESTORE;
    if (restores && differs ? write.getToken() < held : write.getToken() <= held) {
      return answer
          .setVerdict(Verdict.STALE)
          .setHoldsOther(differs && seemsRepeated(write, held))
          .build();
    }
    if (!restores && write.getPrevious() != held) {
      return answer.setVerdict(Verdict.GAP).build();
    }
    return answer.setVerdict(Verdict.APPLIED).setToken(write.getToken()).build();
  }

  private static @Nullable String flawOf(Write write) {
    String entity = write.getEntity();
    if (entity.isEmpty() || Utf8.encodedLength(entity) > Limits.MAX_KEY_BYTES) {
      return "An entity's key must have 1 to " + Limits.MAX_KEY_BYTES + " bytes.";
    }
    long leastToken = write.getKind() == Write.Kind.RESTORE ? 0 : 1;
    if (write.getToken() < leastToken || write.getToken() >= Limits.TOKEN_LIMIT) {
      return "A token must be above 0 and below 2^53.";
    }
    if (write.getValue().size() > Limits.MAX_PART_BYTES) {
      return "A value may have at most " + Limits.MAX_PART_BYTES + " bytes.";
    }
    return null;
  }
}
