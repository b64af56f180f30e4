package io.fencepost.targets.jdbc.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import org.postgresql.PGConnection;

/** Which characters a database can hold. Any other fails the whole statement that has it. */
final class PostgresEncoding {
  /** SQL_ASCII keeps whatever bytes it is given. */
  private static final Map<String, String> NAMED_OTHERWISE =
      Map.of(
          "SQL_ASCII", "UTF-8",
          "LATIN7", "ISO-8859-13",
          "LATIN10", "ISO-8859-16",
          "KOI8R", "KOI8-R",
          "KOI8U", "KOI8-U",
          "WIN874", "x-windows-874");

  private PostgresEncoding() {}

  static Optional<Charset> known(Connection connection) throws SQLException {
    return named(connection.unwrap(PGConnection.class).getParameterStatus("server_encoding"));
  }

  /** Empty for those with several bytes to a character, on which Java and the server differ. */
  static Optional<Charset> named(String theirs) {
    String name =
        NAMED_OTHERWISE
            .getOrDefault(theirs, theirs)
            .replace("WIN", "cp")
            .replace("ISO_8859_", "ISO-8859-");
    return name.startsWith("EUC") || !Charset.isSupported(name)
        ? Optional.empty()
        : Optional.of(Charset.forName(name));
  }

  /** If it is not known, every character is taken to fit. */
  static Charset of(Connection connection) throws SQLException {
    return known(connection).orElse(UTF_8);
  }

  static boolean holds(Charset encoding, String text) {
    return encoding.equals(UTF_8) || encoding.newEncoder().canEncode(text);
  }
}
