package io.fencepost.targets.jdbc;

import static java.util.stream.Collectors.toSet;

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

  private static final Pattern CUT_OF_KEY =
      Pattern.compile("(?i)\\b(?:SUBSTR(?:ING)?|REPLACE) ?\\([^)§]*+§");
  private static final Pattern CUT =
      Pattern.compile(
          "(?i)\\b(?:SUBSTR(?:ING)?|REPLACE)\\s*+\\((?!\\s*+:value)[^;]*?(?:,|\\bFROM\\b)([^)]*+)\\)");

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
            .filter(word -> standard == Standard.POSSIBLE || !isAssigned(word, text))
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
    return reduces(expression, RESPELLED);
  }

  /** Without its prefix, it may be the same for several entities, as for price/7 and charge/7. */
  boolean isWhole(String expression) {
    return reduces(expression, WHOLE);
  }

  /** The arguments by which that SQL may take the prefix off the key. */
  Set<String> cutsIn(String sql) {
    return CUT_OF_KEY.matcher(marked(SqlWords.of(sql))).find()
        ? CUT.matcher(sql)
            .results()
            .filter(it -> marked(SqlWords.of(it.group())).contains(KEY))
            .map(it -> it.group(1).replaceAll("\\s", ""))
            .collect(toSet())
        : Set.of();
  }

  private String marked(String text) {
    String marked = text;
    for (Pattern word : words) {
      marked = word.matcher(marked).replaceAll(KEY);
    }
    return marked;
  }

  private boolean reduces(String expression, Pattern spellings) {
    String left = marked(expression.strip());
    while (spellings.matcher(left).find()) {
      left = spellings.matcher(left).replaceAll(KEY);
    }
    return standard == Standard.POSSIBLE ? left.contains(KEY) : left.equals(KEY);
  }
}
