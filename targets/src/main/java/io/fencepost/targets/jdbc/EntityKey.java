package io.fencepost.targets.jdbc;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Tells whether an expression in a department's SQL is the entity's key. Only a few spellings
 * count, since any other may give another entity's key, or the same for several.
 */
final class EntityKey {
  /** What is taken for the key. */
  enum Standard {
    /** Only what is shown to be the key. */
    PROVEN,
    /** Whatever is computed from it, too. */
    POSSIBLE
  }

  /** What each spelling is reduced to. */
  private static final String KEY = "§";

  private static final String CASTS =
      "(?i)(?<![\\p{L}\\p{N}_$] ?)\\( ?§ ?\\)|§ ?:: ?\\w++(?: varying)?(?: ?\\([\\d, ]++\\))?"
          + "|\\bCAST ?\\( ?§ AS [\\w ]++(?:\\([\\d, ]++\\))? ?\\)|§ AS \\w++$";
  private static final Pattern WHOLE = Pattern.compile(CASTS);

  /** These take a prefix off, or put a constant beside it. */
  private static final Pattern RESPELLED =
      Pattern.compile(
          CASTS
              + "|\\bSUBSTR(?:ING)? ?\\( ?§ ?(?:,|FROM) ?\\d++ ?\\)|\\bREPLACE ?\\( ?§ ?, '' , '' \\)"
              + "|\\bCONCAT ?\\((?: '' ,)? ?§ ?(?:, '' )?\\)");

  private static final String ASSIGNED =
      "(?i)\\bINTO (?:STRICT )?(?:[\\w.]++ ?, ?)*%1$s|%1$s ?:=|(?:;|\\b(?:SET|BEGIN|THEN|ELSE|LOOP)) ?%1$s ?=";

  private final List<Pattern> words;
  private final Standard standard;

  /**
   * @param text as {@link SqlWords} gives it
   * @param words what stands for the key in it, unless it gives that another value
   */
  EntityKey(String text, Set<String> words, Standard standard) {
    this.standard = standard;
    this.words =
        words.stream()
            .map(word -> "(?<![\\w$.])" + Pattern.quote(word) + "(?![\\w$])")
            .filter(
                word ->
                    standard == Standard.POSSIBLE
                        || !Pattern.compile(ASSIGNED.formatted(word)).matcher(text).find())
            .map(word -> Pattern.compile(word, Pattern.CASE_INSENSITIVE))
            .toList();
  }

  boolean is(String expression) {
    return reduces(expression, RESPELLED);
  }

  /** Without its prefix, it may be the same for several entities, as for price/7 and charge/7. */
  boolean isWhole(String expression) {
    return reduces(expression, WHOLE);
  }

  private boolean reduces(String expression, Pattern spellings) {
    String left = expression.strip();
    for (Pattern word : words) {
      left = word.matcher(left).replaceAll(KEY);
    }
    while (spellings.matcher(left).find()) {
      left = spellings.matcher(left).replaceAll(KEY);
    }
    return standard == Standard.POSSIBLE ? left.contains(KEY) : left.equals(KEY);
  }
}
