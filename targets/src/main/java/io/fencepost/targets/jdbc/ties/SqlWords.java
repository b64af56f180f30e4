package io.fencepost.targets.jdbc.ties;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Turns SQL into plain words: no comments, empty strings, and each quoted name as one word. A name
 * in quotes or after a dot gets a prefix, so that no pattern takes it for a keyword.
 */
final class SqlWords {
  /**
   * It stands for text whose end the servers, or their settings, would find in different places.
   */
  static final String AMBIGUOUS = "$ambiguous$";

  private static final Pattern QUOTED_OR_COMMENT =
      Pattern.compile(
          "(?s)'[^']*+'|(?:\"[^\"]*+\")++|(?:`[^`]*+`)++|--[^\\n]*+|/\\*.*?\\*/"
              + "|(?<![\\w$])(\\$(?!\\d)\\w*+\\$).*?\\1"
              + "|#(?=(?:[^'\\n]*+'[^'\\n]*+')*+[^'\\n]*+')");

  private static final Pattern ESCAPE = Pattern.compile("\\$(0\\p{XDigit}{5})");

  private static final String NO_KEYWORD = "_0name_";

  /** The dot that ends a number is none of them. */
  private static final Pattern DOT_BEFORE_NAME =
      Pattern.compile("(?<![\\p{L}\\p{N}_$.])\\d++\\.|(\\.)(?=\\p{L})");

  private SqlWords() {}

  static String of(String sql) {
    String words =
        QUOTED_OR_COMMENT
            .matcher(sql)
            .replaceAll(found -> Matcher.quoteReplacement(" " + wordFor(found) + " "))
            .replaceAll("\\s++", " ")
            .replaceAll(" ?\\. ?", ".");
    return DOT_BEFORE_NAME
        .matcher(words)
        .replaceAll(dot -> dot.group(1) == null ? "$0" : "." + NO_KEYWORD);
  }

  /** A pattern for the words that dots join, whether or not they were in quotes. */
  static String spellingsOf(String path) {
    return Splitter.on('.')
        .splitToStream(path)
        .map(word -> "(?:" + NO_KEYWORD + ")?" + Pattern.quote(word))
        .collect(joining("\\."));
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
        .matcher(word.startsWith(NO_KEYWORD) ? word.substring(NO_KEYWORD.length()) : word)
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
        String quote = text.substring(0, 1);
        String within = text.substring(1, text.length() - 1).replace(quote + quote, quote);
        if (within.endsWith("\\") || within.contains("\\" + quote)) {
          yield AMBIGUOUS;
        }
        yield quote.equals("'") ? "''" : NO_KEYWORD + escaped(within);
      }
    };
  }
}
