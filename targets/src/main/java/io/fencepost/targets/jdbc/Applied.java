package io.fencepost.targets.jdbc;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.values.RowDigest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What Fencepost last applied for an entity. It is kept as text, such as {@code 17 12 deleted}, in
 * the column {@link #COLUMN}.
 *
 * @param token the entity's when this was written. An earlier version advances the token and leaves
 *     the column, which then says nothing
 * @param dataToken that of the last update that brought its data. Those after it were given up
 * @param row as it was read back. Null if an update was given up while that was not known
 * @param deletedFrom the {@link RowDigest#table} that a write left without the row, or else 0
 */
public record Applied(long token, long dataToken, @Nullable RowDigest row, int deletedFrom) {
  public static final String COLUMN = "applied";

  private static final String DELETED = "deleted";
  private static final String UNKNOWN = "unknown";

  /** Null unless the text is about that very token. */
  static @Nullable Applied at(long token, @Nullable String text) {
    List<String> words = text == null ? List.of() : Splitter.on(' ').splitToList(text);
    if (words.size() != 3 || !words.get(0).equals(Long.toString(token))) {
      return null;
    }
    try {
      RowDigest row =
          switch (words.get(2)) {
            case DELETED -> RowDigest.NO_ROW;
            case UNKNOWN -> null;
            default -> RowDigest.decode(words.get(2));
          };
      long dataToken = Long.parseLong(words.get(1));
      return row == null || row.hasRow()
          ? new Applied(token, dataToken, row, 0)
          : new Applied(token, dataToken, RowDigest.NO_ROW, row.table());
    } catch (IllegalArgumentException garbled) {
      return null;
    }
  }

  public boolean isGivenUp() {
    return dataToken != token;
  }

  public String text() {
    return token
        + " "
        + dataToken
        + " "
        + (row == null ? UNKNOWN : row.hasRow() ? row.encoded() : deletion());
  }

  private String deletion() {
    return deletedFrom == 0 ? DELETED : new RowDigest(deletedFrom, List.of()).encoded();
  }

  boolean wasDeletedFromOtherThan(int table) {
    return deletedFrom != 0 && deletedFrom != table;
  }

  /** As {@link FenceTable#update} takes it, for a row that holds that token. */
  public Write asWrite(String entity, long heldToken) {
    return Write.newBuilder()
        .setEntity(entity)
        .setToken(token)
        .setPrevious(heldToken)
        .setValue(ByteString.copyFromUtf8(text()))
        .build();
  }
}
