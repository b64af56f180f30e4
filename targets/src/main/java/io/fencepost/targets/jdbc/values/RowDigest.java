package io.fencepost.targets.jdbc.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.fencepost.targets.jdbc.Baseline;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a row holds in its mapped columns, as one hash for each. It names its table and its columns,
 * so it still speaks for the other columns when one is mapped, renamed or given another type.
 *
 * <p>It is stored in the databases, so neither the hashes nor the encoding may ever change.
 *
 * @param cells in the order of the mapping. None, if there is no row
 */
public record RowDigest(int table, List<Cell> cells) implements Baseline.Seen {
  public static final RowDigest NO_ROW = new RowDigest(0, List.of());

  /**
   * A converted value is stored after all the cells, as one whose column has these bits flipped. An
   * earlier version takes it for a column that is no longer mapped.
   */
  private static final int CONVERTED = 0x55555555;

  private static final int TYPE_BITS = 16;
  private static final int CELL_BYTES = Integer.BYTES + Long.BYTES;

  /**
   * @param type the same for types that spell their values alike
   * @param value 0 for NULL
   * @param converted the hash of its {@linkplain ForeseenSpellings foreseen spelling}, or else
   *     {@code value}
   */
  public record Cell(int column, int type, long value, long converted) {
    Cell(int column, int type, long value) {
      this(column, type, value, value);
    }

    /** The key is hashed too, so that a digest does not show which rows have the same value. */
    public static Cell of(String column, String type, String key, @Nullable String value) {
      return new Cell(columnNamed(column), (char) hashOf(type), hashOfValue(key, value));
    }

    public static long hashOfValue(String key, @Nullable String value) {
      return value == null ? 0 : hashOf(key + '\0' + value) >>> TYPE_BITS | 1;
    }

    /**
     * The same, for a column that should hold this although Fencepost is not known to have written
     * it. An earlier version takes it for a column that is no longer mapped.
     */
    public Cell unwritten() {
      return new Cell(~column, type, value);
    }

    public static int columnNamed(String name) {
      return (int) hashOf(name);
    }

    boolean isNull() {
      return value == 0;
    }

    public Cell becoming(long convertedValue) {
      return new Cell(column, type, value, convertedValue);
    }

    public Cell holding(long otherValue) {
      return new Cell(column, type, otherValue);
    }
  }

  public static RowDigest of(String table, List<Cell> cells) {
    return new RowDigest((int) hashOf(table), cells);
  }

  /**
   * @throws IllegalArgumentException unless {@link #encoded} made the text
   */
  public static RowDigest decode(String text) {
    ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(text));
    if (bytes.remaining() % CELL_BYTES != Integer.BYTES) {
      throw new IllegalArgumentException("That is no digest.");
    }
    int table = bytes.getInt();
    List<Cell> cells = new ArrayList<>();
    Map<Integer, Integer> places = new HashMap<>();
    while (bytes.hasRemaining()) {
      int column = bytes.getInt();
      long both = bytes.getLong();
      Integer place = places.get(column ^ CONVERTED);
      if (place == null) {
        places.put(column, cells.size());
        cells.add(new Cell(column, (char) both, both >>> TYPE_BITS));
      } else {
        cells.set(place, cells.get(place).becoming(both >>> TYPE_BITS));
      }
    }
    return new RowDigest(table, cells);
  }

  public String encoded() {
    List<Cell> stored = new ArrayList<>(cells);
    for (Cell cell : cells) {
      if (cell.converted != cell.value) {
        stored.add(new Cell(cell.column ^ CONVERTED, cell.type, cell.converted));
      }
    }
    ByteBuffer bytes =
        ByteBuffer.allocate(Integer.BYTES + stored.size() * CELL_BYTES).putInt(table);
    stored.forEach(it -> bytes.putInt(it.column).putLong(it.value << TYPE_BITS | it.type));
    return Base64.getEncoder().withoutPadding().encodeToString(bytes.array());
  }

  @Override
  public RowDigest digest() {
    return this;
  }

  public boolean hasRow() {
    return !cells.isEmpty();
  }

  /** Every column of a row that is missing counts as NULL. */
  public long valueAt(int place) {
    return hasRow() ? cells.get(place).value : 0;
  }

  private static long hashOf(String text) {
    return Hashing.farmHashFingerprint64().hashString(text, UTF_8).asLong();
  }
}
