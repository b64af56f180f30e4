package io.fencepost.targets.jdbc;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import java.util.regex.Pattern;

/** Passes and quotes the names of tables and columns, which cannot be bound. */
public final class Names {
  private static final Pattern NAME = Pattern.compile("[\\p{L}\\p{N}_$ -]+");

  /** PostgreSQL silently cuts a longer name. */
  private static final int MAX_BYTES = 63;

  private Names() {}

  /** A table's name may have its schema's in front. */
  public static String table(Dialect dialect, String name) {
    return Splitter.on('.')
        .limit(2)
        .splitToStream(name)
        .map(part -> column(dialect, part))
        .collect(joining("."));
  }

  /** A name that has no room for the ending is replaced by its hash. */
  public static String beside(String table, String ending) {
    int start = table.indexOf('.') + 1;
    String name = table + ending;
    if (name.substring(start).getBytes(UTF_8).length <= MAX_BYTES) {
      return name;
    }
    return table.substring(0, start) + "fencepost_%08x%s".formatted(table.hashCode(), ending);
  }

  /** A mapped column, which has its table's name in front if that is a child table. */
  static String mapped(Dialect dialect, String name) {
    return Splitter.on('.')
        .splitToStream(name)
        .map(part -> column(dialect, part))
        .collect(joining("."));
  }

  public static String column(Dialect dialect, String name) {
    checkArgument(
        NAME.matcher(name).matches() && name.getBytes(UTF_8).length <= MAX_BYTES,
        "'%s' cannot name a table or a column. Use 1 to %s letters, digits, spaces, _, $ or -.",
        name,
        MAX_BYTES);
    return dialect.quote(name);
  }
}
