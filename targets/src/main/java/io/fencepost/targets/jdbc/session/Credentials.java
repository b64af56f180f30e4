package io.fencepost.targets.jdbc.session;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.targets.AllowedHosts;
import io.fencepost.targets.JdbcAddress;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * Reads what a database's description names on this machine. Whoever wrote the description chose
 * the host too, so a password goes only to the hosts that are listed beside it.
 */
record Credentials(String url, JdbcOptions options, UnaryOperator<String> environment) {
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final Pattern LOOPBACK =
      Pattern.compile("(localhost|\\[::1]|127(\\.(25[0-5]|2[0-4]\\d|[01]?\\d?\\d)){3}):\\d+");

  /** A driver would read an endless file for ever, and wait for ever on a pipe. */
  void requireOrdinaryFiles() throws SQLException {
    for (String file : JdbcAddress.parse(url).files()) {
      if (!isSmallFile(Path.of(file))) {
        throw unreadable(file);
      }
    }
  }

  /** Empty if the options name none. */
  String password() throws SQLException {
    if (options.hasPasswordEnv()) {
      String variable = options.getPasswordEnv();
      String hosts = Strings.nullToEmpty(environment.apply(variable + "_HOSTS"));
      requireTied(hosts, "the variable " + variable + "_HOSTS");
      String value = environment.apply(variable);
      if (value == null) {
        throw new SQLException(
            "The password's variable %s is not set. Set it for every node.".formatted(variable));
      }
      return value;
    }
    if (!options.hasPasswordFile()) {
      return "";
    }
    String hosts = options.getPasswordFile() + ".hosts";
    requireTied(Files.notExists(Path.of(hosts)) ? "" : read(hosts), "the file " + hosts);
    return withoutBlankLinesAtTheEnd(read(options.getPasswordFile()));
  }

  /** Spaces on the password's own line may be part of it. */
  private static String withoutBlankLinesAtTheEnd(String text) {
    int end = CharMatcher.anyOf("\r\n").indexIn(text, text.stripTrailing().length());
    return end < 0 ? text : text.substring(0, end);
  }

  private void requireTied(String list, String where) throws SQLException {
    List<String> hosts = Splitter.onPattern("[\\s,]+").omitEmptyStrings().splitToList(list);
    Predicate<String> isTied;
    try {
      isTied = hosts.isEmpty() ? LOOPBACK.asMatchPredicate() : AllowedHosts.of(hosts)::allows;
    } catch (IllegalArgumentException malformed) {
      throw new SQLException("Write nothing but hosts, with or without :port, in " + where + ".");
    }
    for (String host : JdbcAddress.parse(url).hostsWithPorts()) {
      if (!isTied.test(host)) {
        throw new SQLException(
            "This password is not for %s. If it should be, list that host in %s, on every node."
                .formatted(host, where));
      }
    }
  }

  private static String read(String file) throws SQLException {
    try {
      if (isSmallFile(Path.of(file))) {
        String text = Files.readString(Path.of(file));
        if (text.contains("\0")) {
          throw notUtf8(file);
        }
        // Some editors begin a file with a byte order mark.
        return CharMatcher.is('\uFEFF').trimLeadingFrom(text);
      }
    } catch (AccessDeniedException denied) {
      throw new SQLException(
          "The node's user may not read the file %s. Change its owner or its permissions."
              .formatted(file));
    } catch (CharacterCodingException otherEncoding) {
      throw notUtf8(file);
    } catch (IOException failed) {
      // Its own words are left out, since they might quote the password.
    }
    throw unreadable(file);
  }

  private static boolean isSmallFile(Path file) {
    return Files.isRegularFile(file) && file.toFile().length() <= MAX_FILE_BYTES;
  }

  private static SQLException notUtf8(String file) {
    return new SQLException("The file %s is not text in UTF-8. Save it as that.".formatted(file));
  }

  private static SQLException unreadable(String file) {
    return new SQLException(
        "The file %s cannot be read. Put it on every node, as an ordinary file of at most 1 MiB."
            .formatted(file));
  }
}
