package io.fencepost.protocol;

import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A repair reads a row and writes it later. The fence shows no write that the department makes in
 * between, so the repair's write holds only for the row that was read. See
 * journal/conditional-repairs.md.
 */
public final class SeenRows {
  private SeenRows() {}

  public static SeenRow of(HeldRow row) {
    return SeenRow.newBuilder()
        .setToken(row.getToken())
        .setValueHash(row.hasValue() ? hashOf(row.getValue()) : ByteString.EMPTY)
        .build();
  }

  /**
   * The answer to a write that has passed the fence, if it was made for another row than this.
   *
   * @param value as it is under the write's own lock, or null if the database gives none back
   * @param matches whether writing a part leaves a value
   */
  public static Optional<Answer> refusal(
      Write write,
      long held,
      @Nullable ByteString value,
      BiPredicate<ByteString, ByteString> matches) {
    if (!write.hasSeen()) {
      return Optional.empty();
    }
    Answer.Builder answer = Answer.newBuilder().setToken(held);
    if (write.getSeen().getToken() != held) {
      return Optional.of(answer.setVerdict(Answer.Verdict.GAP).build());
    }
    if (value == null
        || hashOf(value).equals(write.getSeen().getValueHash())
        || write.getKind() != Write.Kind.TOKEN_ONLY && matches.test(write.getValue(), value)) {
      return Optional.empty();
    }
    return Optional.of(
        answer
            .setVerdict(Answer.Verdict.ROW_CHANGED)
            .setMessage("Someone else has changed the row since it was read. It was left as it is.")
            .build());
  }

  private static ByteString hashOf(ByteString value) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(value.asReadOnlyByteBuffer());
      return ByteString.copyFrom(digest.digest());
    } catch (NoSuchAlgorithmException missing) {
      throw new IllegalStateException(missing);
    }
  }
}
