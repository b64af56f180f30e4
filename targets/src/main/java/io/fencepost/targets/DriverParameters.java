package io.fencepost.targets;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The parameters that each driver is given, as that driver reads them. It passes over any other
 * name without a word, and over some other values too. The drivers have some two hundred more. Some
 * of those name another host, a socket or a file of settings, so only harmless ones are listed.
 */
final class DriverParameters {
  /** The values that a parameter takes. */
  enum Values {
    /** Another parameter may hide in one, behind the wrong separator. */
    TEXT("[^=]*", "text without =, and put & between parameters"),
    SWITCHES("(?s).*", "the server's switches"),
    METHODS("[\\w!,-]+", "a list of methods"),
    NUMBER("\\d{1,9}", "a whole number"),
    FLAG("(?i)true|false", "true or false"),
    POSTGRES_SSL("(?i)true|false|", "true or false"),
    MARIADB_SSL("true|1||(?i:false)|0", "true or false, in small letters"),
    /** MariaDB's driver would fetch a URL, and only the other would decode an escape. */
    FILE("/[^%]*", "the whole path of a file, without escapes"),
    /** The driver runs them as SQL, in which anything but a constant could call a function. */
    VARIABLES(
        "(?:\\w++=(?:[\\w.+-]++|'[^'\\\\]*+')(?:[,;]|$))*+",
        "assignments of a number, a word or a quoted string"),
    POSTGRES_MODE(
        "(?i)disable|allow|prefer|require|verify-ca|verify-full",
        "disable, allow, prefer, require, verify-ca or verify-full"),
    MARIADB_MODE(
        "(?i)disabled?|false|0|trust|required|verify[-_](ca|full)|verify_identity|true|1",
        "disable, trust, verify-ca or verify-full"),
    NEGOTIATION("postgres|direct", "postgres or direct"),
    BINDING("disable|prefer|require", "disable, prefer or require"),
    GSS_MODE("(?i)disable|allow|prefer|require", "disable, allow, prefer or require");

    private final Pattern pattern;
    final String words;

    Values(String regex, String words) {
      pattern = Pattern.compile(regex);
      this.words = words;
    }

    boolean include(String value) {
      return pattern.matcher(value).matches();
    }
  }

  /** What would be lost if a parameter were passed over, and what it needs to have an effect. */
  enum Purpose {
    /** Nothing that bears on where the data goes, or on who can read it. */
    TUNING,
    SESSION,
    SECURITY,
    NEEDS_TLS,
    NEEDS_VERIFICATION
  }

  record Known(String name, Values values, Purpose purpose) {}

  static final DriverParameters POSTGRES =
      new DriverParameters(
          "PostgreSQL",
          Stream.of(
              each(Purpose.SESSION, Values.TEXT, "user currentSchema"),
              each(Purpose.SESSION, Values.SWITCHES, "options"),
              each(Purpose.TUNING, Values.TEXT, "ApplicationName"),
              each(Purpose.TUNING, Values.NUMBER, "connectTimeout loginTimeout socketTimeout"),
              each(Purpose.TUNING, Values.NUMBER, "prepareThreshold hostRecheckSeconds"),
              each(Purpose.TUNING, Values.FLAG, "tcpKeepAlive loadBalanceHosts"),
              each(Purpose.SECURITY, Values.POSTGRES_SSL, "ssl"),
              each(Purpose.SECURITY, Values.POSTGRES_MODE, "sslmode"),
              each(Purpose.SECURITY, Values.BINDING, "channelBinding"),
              each(Purpose.SECURITY, Values.GSS_MODE, "gssEncMode"),
              each(Purpose.SECURITY, Values.METHODS, "requireAuth"),
              each(Purpose.NEEDS_TLS, Values.NEGOTIATION, "sslNegotiation"),
              each(Purpose.NEEDS_TLS, Values.FILE, "sslcert sslkey"),
              each(Purpose.NEEDS_VERIFICATION, Values.FILE, "sslrootcert")));

  static final DriverParameters MARIADB =
      new DriverParameters(
          "MariaDB",
          Stream.of(
              each(Purpose.SESSION, Values.TEXT, "user galeraAllowedState"),
              each(Purpose.SESSION, Values.FLAG, "useAffectedRows"),
              each(Purpose.SESSION, Values.VARIABLES, "sessionVariables"),
              each(Purpose.TUNING, Values.TEXT, "connectionAttributes"),
              each(Purpose.TUNING, Values.NUMBER, "connectTimeout socketTimeout"),
              each(Purpose.TUNING, Values.NUMBER, "tcpKeepCount tcpKeepIdle tcpKeepInterval"),
              each(Purpose.TUNING, Values.FLAG, "tcpKeepAlive useCompression"),
              each(Purpose.TUNING, Values.FLAG, "allowPublicKeyRetrieval"),
              each(Purpose.SECURITY, Values.MARIADB_SSL, "useSSL useSsl"),
              each(Purpose.SECURITY, Values.MARIADB_MODE, "sslMode"),
              each(Purpose.SECURITY, Values.METHODS, "restrictedAuth"),
              each(Purpose.SECURITY, Values.FILE, "serverRsaPublicKeyFile"),
              each(Purpose.NEEDS_TLS, Values.TEXT, "enabledSslCipherSuites keyStoreType"),
              each(Purpose.NEEDS_TLS, Values.TEXT, "enabledSslProtocolSuites"),
              each(Purpose.NEEDS_TLS, Values.FILE, "keyStore"),
              each(Purpose.NEEDS_VERIFICATION, Values.TEXT, "trustStoreType"),
              each(Purpose.NEEDS_VERIFICATION, Values.FILE, "serverSslCert trustStore")));

  /** The driver heeds it only in a mode such as {@code sequential}, which it is never given. */
  private static final DriverParameters OF_OTHER_MODES =
      new DriverParameters(
          "MariaDB", Stream.of(each(Purpose.TUNING, Values.NUMBER, "retriesAllDown")));

  final String server;
  private final List<Known> known;

  private DriverParameters(String server, Stream<Stream<Known>> groups) {
    this.server = server;
    known = groups.flatMap(group -> group).toList();
  }

  List<Known> all() {
    return known;
  }

  /** What a name would mean to any driver, in any mode. */
  static Optional<Known> meantBy(String name) {
    return Stream.of(POSTGRES, MARIADB, OF_OTHER_MODES)
        .flatMap(it -> it.inAnyCase(name).stream())
        .findFirst();
  }

  /** MariaDB's driver reads all names in any case, but for its older one for TLS. */
  Optional<Known> heeded(String name) {
    return known.stream()
        .filter(it -> it.name().equals(name))
        .findFirst()
        .or(() -> inAnyCase(name).filter(it -> this == MARIADB && it.values != Values.MARIADB_SSL));
  }

  Optional<Known> inAnyCase(String name) {
    return known.stream().filter(it -> Ascii.equalsIgnoreCase(it.name(), name)).findFirst();
  }

  private static Stream<Known> each(Purpose purpose, Values values, String names) {
    return Splitter.on(' ').splitToStream(names).map(name -> new Known(name, values, purpose));
  }
}
