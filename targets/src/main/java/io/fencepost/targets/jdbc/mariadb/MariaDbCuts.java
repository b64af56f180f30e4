package io.fencepost.targets.jdbc.mariadb;

import static java.util.stream.Collectors.joining;

import io.fencepost.targets.jdbc.mariadb.MariaDbCatalogue.Entry;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The server drops the warnings of a stored program, so nothing shows that one has cut a value. It
 * may therefore run only if the server would fail rather than cut, or if the operator has vouched
 * for it. See journal/code-that-cuts-values.md.
 */
final class MariaDbCuts {
  /** The ways around a strict mode. A string or a comment counts too. A DELETE stores nothing. */
  private static final Pattern LAX_WORD =
      Pattern.compile("(?i)\\b(?:(?<!\\bDELETE )IGNORE|JSON_TABLE|EXECUTE|sql_mode)\\b");

  /**
   * Even a strict mode only warns of what goes into a user variable, or into the cursor of a loop.
   * This spares a lone '@' in quotes, the server's variables, and FOR UPDATE and its kin.
   */
  private static final Pattern UNCHECKED_PLACE =
      Pattern.compile(
          "(?i)(?<![@'])@(?![@%\\s])[\\w$]*+|\\bCURSOR\\b|\\bFOR(?=\\s++\\S++\\s++IN\\b)");

  /** It also only warns of what a query cuts on the way to INTO. Under SET it fails instead. */
  private static final Pattern INTO_A_VARIABLE =
      Pattern.compile(
          "(?i)(?<!(?<![.\\w])(?:INSERT|REPLACE|LOW_PRIORITY|HIGH_PRIORITY|DELAYED)\\s{1,99})\\bINTO\\b");

  private static final Pattern QUERY = Pattern.compile("(?i)\\bSELECT\\b");

  private static final String REFUSAL =
      "MariaDB would not tell if stored code cut a value, so no update is run: %s. Change that, or vouch that the code cuts none, with \"trusted_code\": [%s] in the database's options.";

  private MariaDbCuts() {}

  /** Why such code may store another value than it is given, in words that follow its name. */
  static Optional<String> laxnessOf(String code, String modes) {
    if (!modes.contains("STRICT_")) {
      return Optional.of("was not made in a strict sql_mode");
    }
    return wordIn(code, LAX_WORD);
  }

  private static Optional<String> wordIn(String code, Pattern words) {
    Matcher word = words.matcher(code);
    return word.find() ? Optional.of("has the word " + word.group()) : Optional.empty();
  }

  private static Optional<String> selectingInto(String code) {
    Matcher query = QUERY.matcher(code);
    return query.find() && INTO_A_VARIABLE.matcher(code).find(query.end())
        ? Optional.of("has SELECT ... INTO, in place of SET ... = (SELECT ...)")
        : Optional.empty();
  }

  /** Takes all the programs that a delivery may run. It names each that is in the way. */
  static void requireNoneUnseen(Connection connection, List<Entry> programs, List<String> trusted)
      throws SQLException {
    Map<String, String> faults = new TreeMap<>();
    String home = MariaDbCatalogue.statement(connection, "").schema();
    for (Entry program : programs) {
      String whole = program.schema() + "." + program.title();
      String name = program.schema().equals(home) ? program.title() : whole;
      if (!trusted.contains(name) && !trusted.contains(whole)) {
        faultOf(connection, program).ifPresent(fault -> faults.put(name, name + " " + fault));
      }
    }
    if (!faults.isEmpty()) {
      String line =
          Stream.concat(trusted.stream(), faults.keySet().stream())
              .map(name -> '"' + name + '"')
              .collect(joining(", "));
      throw new SQLException(REFUSAL.formatted(String.join(", ", faults.values()), line));
    }
  }

  private static Optional<String> faultOf(Connection connection, Entry program)
      throws SQLException {
    if (program.text().isEmpty()) {
      return Optional.of("cannot be read by this account");
    }
    Optional<String> laxness =
        laxnessOf(program.text(), program.modes())
            .or(() -> wordIn(program.text(), UNCHECKED_PLACE))
            .or(() -> selectingInto(program.text()));
    boolean mayRunHidden =
        laxness.isEmpty()
            && program.hasOthersRights()
            && !MariaDbCatalogue.showsAllPrograms(connection);
    return mayRunHidden
        ? Optional.of("has another account's rights, and may run code that this one cannot see")
        : laxness;
  }
}
