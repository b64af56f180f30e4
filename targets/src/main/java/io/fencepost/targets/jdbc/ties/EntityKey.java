package io.fencepost.targets.jdbc.ties;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Tells whether an expression in a department's SQL is the entity's key. No text shows that of a
 * parameter, since a cut, a cast, a column's type or its collation may make two keys the same.
 */
final class EntityKey {
  /** What is taken for the key. */
  enum Standard {
    /** Only the key column of a trigger's row, as it is. */
    PROVEN,
    /** Whatever is computed from the key. */
    POSSIBLE
  }

  /** An argument that is passed by name is not followed, and so may come back changed. */
  private static final String ASSIGNED =
      "(?i)\\bINTO (?:STRICT )?(?:[^ ,;(]++ ?, ?)*%1$s|%1$s ?:=|\\bCALL [^;]*(?:=>|:=) ?%1$s|(?:;|\\b(?:DECLARE|FOR|FOREACH)) ?%1$s|(?:,|\\b(?:SET|BEGIN|THEN|ELSE|LOOP|DIAGNOSTICS)) ?%1$s ?=";

  private static final Pattern RETURNS_OTHER_ROW =
      Pattern.compile(
          "(?i)\\bRETURN\\b(?! ?(?:%1$s|COALESCE ?\\(%1$s,%1$s\\)|CASE (?:(?!THEN )[^;])++THEN%1$sELSE%1$sEND) ?;)"
              .formatted(" ?\\(?(?:NEW|OLD|NULL)\\)? ?"));

  private static final Pattern NEW_ROW = Pattern.compile("(?i)\\bNEW\\b");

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
            .filter(
                word ->
                    standard == Standard.POSSIBLE
                        || word.matches("(NEW|OLD)\\..*") && !isAssigned(word, text))
            .map(word -> Pattern.compile(alone(word), Pattern.CASE_INSENSITIVE))
            .toList();
  }

  static boolean isAssigned(String word, String text) {
    return Pattern.compile(ASSIGNED.formatted(alone(word))).matcher(text).find();
  }

  /** Whether a trigger may put a whole other row in the place of the new one. */
  static boolean replacesRow(String text) {
    return isAssigned("NEW", text)
        || (NEW_ROW.matcher(text).find() && RETURNS_OTHER_ROW.matcher(text).find());
  }

  private static String alone(String word) {
    return "(?<![\\w$.])" + SqlWords.spellingsOf(word) + "(?![\\w$.])";
  }

  boolean is(String expression) {
    return words.stream()
        .map(word -> word.matcher(expression.strip()))
        .anyMatch(found -> standard == Standard.POSSIBLE ? found.find() : found.matches());
  }
}
