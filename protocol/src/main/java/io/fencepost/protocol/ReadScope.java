package io.fencepost.protocol;

import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What it means that a department's {@code read} does not give some field of a part. */
public enum ReadScope {
  /** It gives the same fields for every entity, and says nothing of the others. */
  SOME_FIELDS,
  /** It gives back the value that was stored, so a field that this lacks has been removed. */
  WHOLE_VALUE,
  UNKNOWN;

  private static final Pattern PARAMETER = Pattern.compile("(?<!:):value((\\.\\w+)*)(?!\\w)");
  private static final Pattern DROPS_NULLS =
      Pattern.compile("(?i)strip_nulls|absent\\s+on\\s+null");
  private static final String COLUMN = "[\\w.\"`]+(::\\w+)?";
  private static final Pattern ONE_COLUMN =
      Pattern.compile("(?i)^\\s*SELECT\\s+" + COLUMN + "\\s+FROM\\s+[\\w\"`]");

  /**
   * @param path the names that lead to an object within the part, or none for the part itself
   * @param given the names of that object's fields which it has given for an entity
   * @param missing those of that entity's part which it has not
   */
  public static ReadScope of(
      OwnStatements own, List<String> path, Collection<String> given, Collection<String> missing) {
    String read = own.getRead();
    if (DROPS_NULLS.matcher(read).find() || missing.stream().anyMatch(it -> names(read, it))) {
      return UNKNOWN;
    }
    if (!isStoredWhole(own, path)) {
      return SOME_FIELDS;
    }
    if (isReadAsColumn(own, path)) {
      return WHOLE_VALUE;
    }
    return given.stream().allMatch(it -> names(read, it)) ? SOME_FIELDS : UNKNOWN;
  }

  /** Whether a statement takes that value, or one that it lies within. */
  public static boolean isStoredWhole(OwnStatements own, List<String> path) {
    String place = path.stream().map(it -> "." + it).collect(Collectors.joining()) + ".";
    return PARAMETER
        .matcher(own.getWrite() + " " + own.getRestore())
        .results()
        .anyMatch(taken -> place.startsWith(taken.group(1) + "."));
  }

  /** Whether {@code read} gives that value straight from a column. */
  public static boolean isReadAsColumn(OwnStatements own, List<String> path) {
    return columnAt(path).matcher(own.getRead()).find();
  }

  private static Pattern columnAt(List<String> path) {
    return path.isEmpty()
        ? ONE_COLUMN
        : Pattern.compile(
            Pattern.quote("'" + path.get(path.size() - 1) + "'")
                + "\\s*,\\s*"
                + COLUMN
                + "\\s*[,)]");
  }

  private static boolean names(String statement, String field) {
    return statement.contains("'" + field + "'");
  }
}
