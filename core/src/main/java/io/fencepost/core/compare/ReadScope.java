package io.fencepost.core.compare;

import io.fencepost.protocol.OwnStatements;
import java.util.Collection;
import java.util.regex.Pattern;

/** What it means that a department's {@code read} does not give some field of a part. */
enum ReadScope {
  /** It gives the same fields for every entity, and says nothing of the others. */
  SOME_FIELDS,
  /** It gives back the value that was stored, so a field that this lacks has been removed. */
  WHOLE_PART,
  UNKNOWN;

  private static final Pattern WHOLE_VALUE = Pattern.compile("(?<!:):value(?![\\w.])");
  private static final Pattern DROPS_NULLS =
      Pattern.compile("(?i)strip_nulls|absent\\s+on\\s+null");
  private static final Pattern ONE_COLUMN =
      Pattern.compile("(?i)\\s*SELECT\\s+[\\w.\"`]+(::\\w+)?\\s+FROM\\s+[\\w\"`]");

  /**
   * @param given the names of the fields that it has given for an entity
   * @param missing those of that entity's part which it has not
   */
  static ReadScope of(OwnStatements own, Collection<String> given, Collection<String> missing) {
    String read = own.getRead();
    if (DROPS_NULLS.matcher(read).find() || missing.stream().anyMatch(it -> names(read, it))) {
      return UNKNOWN;
    }
    if (!WHOLE_VALUE.matcher(own.getWrite() + " " + own.getRestore()).find()) {
      return SOME_FIELDS;
    }
    if (ONE_COLUMN.matcher(read).lookingAt()) {
      return WHOLE_PART;
    }
    return given.stream().allMatch(it -> names(read, it)) ? SOME_FIELDS : UNKNOWN;
  }

  private static boolean names(String statement, String field) {
    return statement.contains("'" + field + "'");
  }
}
