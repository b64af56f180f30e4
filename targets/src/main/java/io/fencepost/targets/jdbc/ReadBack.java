package io.fencepost.targets.jdbc;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;

/**
 * What a department's {@code read} gave right after an entity's last write. That need not be the
 * part, since a statement may round, sort, add and leave out.
 *
 * <p>It is stored in the databases, so neither the hashes nor the encoding may ever change.
 *
 * @param statement the {@link #hashOf} the statement that was run
 * @param exact that of its answer
 * @param digest the answer's {@link PartDigest}
 */
record ReadBack(String statement, String exact, String digest) {
  private static final String MARK = "=";

  static ReadBack of(String statement, ByteString row) {
    return new ReadBack(statement, hashOf(row), PartDigest.of(row));
  }

  /** Empty unless {@link #word} has made it. */
  static Optional<ReadBack> parse(String word) {
    List<String> pieces = Splitter.on(':').splitToList(word);
    return pieces.size() < 4 || !pieces.get(0).equals(MARK)
        ? Optional.empty()
        : Optional.of(new ReadBack(pieces.get(1), pieces.get(2), pieces.get(3)));
  }

  static String hashOf(ByteString text) {
    return Hashing.farmHashFingerprint64().hashBytes(text.asReadOnlyByteBuffer()).toString();
  }

  String word() {
    return String.join(":", MARK, statement, exact, digest);
  }
}
