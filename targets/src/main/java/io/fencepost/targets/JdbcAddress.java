package io.fencepost.targets;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import io.fencepost.targets.UrlParameters.Flaw;
import java.net.URLDecoder;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A JDBC URL of PostgreSQL, MariaDB or MySQL, taken apart. */
public final class JdbcAddress {
  private static final Pattern URL =
      Pattern.compile(
          "(jdbc:(postgresql|mariadb|mysql)(?::[a-z-]+)?://([^/?]+)/([^?]*))(?:\\?(.*))?");

  /** Also {@code sslpassword} and the like, and {@code user:password@host}. */
  private static final Pattern SECRET =
      Pattern.compile("(?i)(password\\d?|pwd|passphrase|secret\\w*)\\s*=|//[^/?]*@");

  /**
   * Parameters with which a driver loads a class by name, writes a file, or lets the server read
   * one.
   */
  private static final Pattern UNSAFE =
      Pattern.compile(
          "(?i)(?<=[?&(])\\s*\\w*(factory|classname|verifier|callback|loggerfile|localinfile|credentialtype|sockettype)\\w*");

  private static final String PASSWORD = "password=";

  private final String withoutParameters;
  private final boolean postgres;
  private final List<String> hosts;
  private final String database;
  private final List<String> parameters;
  private final UrlParameters judged;

  private JdbcAddress(Matcher url) {
    withoutParameters = url.group(1);
    postgres = url.group(2).equals("postgresql");
    hosts = Splitter.on(',').splitToList(url.group(3));
    database = url.group(4);
    parameters = Splitter.on('&').omitEmptyStrings().splitToList(Strings.nullToEmpty(url.group(5)));
    judged =
        new UrlParameters(
            postgres ? DriverParameters.POSTGRES : DriverParameters.MARIADB, parameters);
  }

  public static JdbcAddress parse(String url) {
    Matcher matcher = URL.matcher(url);
    checkArgument(
        matcher.matches(),
        "Write a database's URL as jdbc:postgresql://host:port/database, or the same with"
            + " jdbc:mariadb or jdbc:mysql.");
    return new JdbcAddress(matcher);
  }

  static boolean hasSecret(String url) {
    return SECRET.matcher(url).find();
  }

  /** The name of a parameter that would let whoever chose the URL act as the node. */
  static Optional<String> unsafeParameter(String url) {
    return UNSAFE.matcher(url).results().map(MatchResult::group).findFirst();
  }

  /**
   * Why no node would give it to a driver. A part of the URL may be a password in the wrong place,
   * so this quotes nothing but a parameter's name, and that only if there is no {@code @}.
   */
  Optional<String> flaw() {
    if (withoutParameters.contains("@")
        || !hostsWithPorts().stream().allMatch(AllowedHosts.ANY::allows)) {
      return Optional.of(
          "Write each host as a name or an IP address, with or without :port. The user and the password go into the options.");
    }
    return judged.flaws().stream().filter(it -> !it.isHarmless()).map(Flaw::why).findFirst();
  }

  /** Why an operator may not give it now, beside that user. One that is listed may go on. */
  Optional<String> flawAsNew(String user) {
    return flaw()
        .or(() -> judged.flaws().stream().map(Flaw::why).findFirst())
        .or(
            () ->
                judged
                    .valueOf("user")
                    .filter(own -> !user.isEmpty() && !decoded(own).equals(user))
                    .map(own -> "It names another user than the options do. Give only one."));
  }

  /** The paths that its parameters name. */
  public List<String> files() {
    return judged.files();
  }

  /** The parameter {@code password}, as its driver would read it. */
  public Optional<String> password() {
    return parameter(PASSWORD).map(this::decoded);
  }

  public String withoutPassword() {
    List<String> kept = parameters.stream().filter(it -> !it.startsWith(PASSWORD)).toList();
    return withoutParameters + (kept.isEmpty() ? "" : "?" + String.join("&", kept));
  }

  /** As they are written, with the default port for each that has none. */
  public List<String> hostsWithPorts() {
    return hosts.stream().map(this::withPort).toList();
  }

  boolean isPostgres() {
    return postgres;
  }

  /** That table on each of the URL's hosts, in one spelling. */
  List<String> placesOf(String table) {
    String schema = postgres ? parameter("currentSchema=").orElse("public") : database;
    String qualified = table.contains(".") ? table : schema + "." + table;
    String path = postgres ? database + "." + qualified : qualified;
    return hostsWithPorts().stream()
        .map(host -> host.toLowerCase(Locale.ROOT).replaceFirst("^localhost:", "127.0.0.1:"))
        .map(host -> host + "/" + path)
        .distinct()
        .toList();
  }

  private String decoded(String value) {
    return postgres ? URLDecoder.decode(value, UTF_8) : value;
  }

  private String withPort(String host) {
    return host.matches(".*:\\d+") ? host : host + ":" + (postgres ? 5432 : 3306);
  }

  private Optional<String> parameter(String prefix) {
    return parameters.stream()
        .filter(it -> it.startsWith(prefix))
        .map(it -> it.substring(prefix.length()))
        .findFirst();
  }
}
