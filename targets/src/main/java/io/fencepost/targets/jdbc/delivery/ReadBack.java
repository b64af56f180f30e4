package io.fencepost.targets.jdbc.delivery;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Withheld;
import io.fencepost.protocol.WithheldFields;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.OwnReads;
import io.fencepost.targets.jdbc.WrittenParts;
import io.fencepost.targets.jdbc.values.Fields;
import io.fencepost.targets.jdbc.values.PartDigest;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.util.Base64;
import java.util.List;
import java.util.Optional;

/**
 * What a department's {@code read} gave right after an entity's last write. That need not be the
 * part, since a statement may round, sort, add and leave out.
 *
 * <p>It is stored in the databases, so neither the hashes nor the encoding may ever change.
 *
 * @param statement the {@link #hashOf} the statement that was run. Empty if it is only presumed
 * @param keys that of the {@code keys} statement, which tells a move to other tables
 * @param exact that of its answer
 * @param digest the answer's {@link PartDigest}
 * @param withheld empty if either value cannot be taken apart, or too many fields are lacking
 */
public record ReadBack(
    String statement, String keys, String exact, String digest, Optional<Withheld> withheld) {
  private static final int MAX_WITHHELD_BYTES = 4_000;

  private static final String MARK = "=";

  /** For an entity that has had no part. */
  public static final ReadBack NO_ROW = presumed(ByteString.EMPTY);

  static ReadBack of(OwnReads reads, ByteString part, ByteString row) {
    return new ReadBack(
        reads.hash(), reads.hashOfKeys(), hashOf(row), PartDigest.of(row), withheldOf(part, row));
  }

  /** If the write itself says what {@code read} gave before it: nothing, or an imported part. */
  static Optional<ReadBack> presumedBefore(Write write) {
    return write.getFirst() && !write.getAfterGiveUp() && !write.getRepair()
        ? Optional.of(NO_ROW)
        : WrittenParts.importedPartOf(write)
            .map(ReadBack::presumed)
            .filter(it -> !it.digest().equals(PartDigest.UNKNOWN));
  }

  private static ReadBack presumed(ByteString row) {
    return new ReadBack("", "", hashOf(row), PartDigest.of(row), Optional.empty());
  }

  /** Empty unless {@link #word} has made it. */
  public static Optional<ReadBack> parse(String word) {
    List<String> pieces = Splitter.on(':').splitToList(word);
    if (pieces.size() < 4 || !pieces.get(0).equals(MARK)) {
      return Optional.empty();
    }
    List<String> statements = Splitter.on('/').splitToList(pieces.get(1));
    return Optional.of(
        new ReadBack(
            statements.get(0),
            statements.size() > 1 ? statements.get(1) : "",
            pieces.get(2),
            pieces.get(3),
            pieces.stream().skip(4).findFirst().flatMap(ReadBack::decode)));
  }

  public static String hashOf(ByteString text) {
    return Hashing.farmHashFingerprint64().hashBytes(text.asReadOnlyByteBuffer()).toString();
  }

  /** Whether the row has lost something that was read back, or has come or gone. */
  public boolean isUnlike(ByteString row) {
    return !exact.equals(hashOf(row)) && PartDigest.since(digest, row) == HeldRow.Since.CHANGED;
  }

  boolean isPresumed() {
    return statement.isEmpty();
  }

  public String word() {
    return String.join(":", MARK, statement + "/" + keys, exact, digest)
        + withheld.map(it -> ":" + Base64.getEncoder().encodeToString(it.toByteArray())).orElse("");
  }

  private static Optional<Withheld> withheldOf(ByteString part, ByteString row) {
    try {
      return part.isEmpty() || row.isEmpty()
          ? Optional.empty()
          : Optional.of(
                  WithheldFields.of(
                      Fields.parse(part.toStringUtf8()), Fields.parse(row.toStringUtf8())))
              .filter(it -> it.getSerializedSize() <= MAX_WITHHELD_BYTES);
    } catch (RejectedValue unreadable) {
      return Optional.empty();
    }
  }

  private static Optional<Withheld> decode(String text) {
    try {
      return Optional.of(Withheld.parseFrom(Base64.getDecoder().decode(text)));
    } catch (IllegalArgumentException | InvalidProtocolBufferException garbled) {
      return Optional.empty();
    }
  }
}
