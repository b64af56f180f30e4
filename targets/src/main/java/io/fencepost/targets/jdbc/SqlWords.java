package io.fencepost.targets.jdbc;

import static java.util.stream.Collectors.joining;

import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Turns SQL into plain words: no comments, empty strings, and each quoted name as one word. */
final class SqlWords {
  /**
   * It stands for text whose end the servers, or their settings, would find in different places.
   */
  static final String AMBIGUOUS = "$ambiguous$";

  private static final Pattern QUOTED_OR_COMMENT =
      Pattern.compile(
          "(?s)'[^']*+'|\"[^\"]*+\"|`[^`]*+`|--[^\\n]*+|/\\*.*?\\*/"
              + "|(?<![\\w$])(\\$(?!\\d)\\w*+\\$).*?\\1"
              + "|#(?=(?:[^'\\n]*+'[^'\\n]*+')*+[^'\\n]*+')");

  private static final Pattern ESCAPE = Pattern.compile("\\$(0\\p{XDigit}{5})");

  private SqlWords() {}

  static String of(String sql) {
    return QUOTED_OR_COMMENT
        .matcher(sql)
        .replaceAll(found -> Matcher.quoteReplacement(" " + wordFor(found) + " "))
        .replaceAll("\\s++", " ")
        .replaceAll(" ?\\. ?", ".");
  }

  /** The word for a name. */
  static String escaped(String name) {
    return name.codePoints()
        .mapToObj(
            it ->
                Character.isLetterOrDigit(it) || it == '_'
                    ? Character.toString(it)
                    : "$%06x".formatted(it))
        .collect(joining());
  }

  /** The name that a word stands for. */
  static String name(String word) {
    return ESCAPE
        .matcher(word)
        .replaceAll(
            it -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(it.group(1), 16))));
  }

  private static String wordFor(MatchResult found) {
    String text = found.group();
    return switch (text.charAt(0)) {
      case '#' -> AMBIGUOUS;
      case '-' -> "";
      case '/' -> text.matches("(?s)/\\*(M?!|.*/\\*).*") ? AMBIGUOUS : "";
      case '$' -> "''";
      default -> {
        String within = text.substring(1, text.length() - 1);
        yield within.endsWith("\\") ? AMBIGUOUS : text.startsWith("'") ? "''" : escaped(within);
      }
    };
  }
}
