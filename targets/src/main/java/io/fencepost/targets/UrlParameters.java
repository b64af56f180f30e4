package io.fencepost.targets;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.fencepost.targets.DriverParameters.Known;
import io.fencepost.targets.DriverParameters.Purpose;
import io.fencepost.targets.DriverParameters.Values;
import io.fencepost.targets.jdbc.JdbcTarget;
import java.net.URLDecoder;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds whatever in a URL's parameters would not have the effect that it seems to have. */
final class UrlParameters {
  /**
   * @param why quotes no value, since that may be a password in the wrong place
   * @param isHarmless whether the data still goes where the URL says, and as safely
   */
  record Flaw(String why, boolean isHarmless) {}

  private record Given(String name, String value) {}

  private enum Tls {
    NEVER,
    IF_OFFERED,
    ALWAYS,
    VERIFIED
  }

  private static final Pattern DEMANDS_NOTHING =
      Pattern.compile("(?i)false|0|disabled?|allow|prefer");
  private static final Pattern SETTING = Pattern.compile("(?:-c\\s*|--|^|[,;])(\\w[\\w-]*)=");

  private final DriverParameters driver;
  private final List<Given> given;

  UrlParameters(DriverParameters driver, List<String> parameters) {
    this.driver = driver;
    given =
        parameters.stream()
            .map(parameter -> parameter.split("=", 2))
            .map(pair -> new Given(pair[0], pair.length > 1 ? pair[1] : ""))
            .toList();
  }

  List<Flaw> flaws() {
    return Stream.concat(
            given.stream().map(this::flawOf), Stream.of(contradiction(), overriddenSetting()))
        .flatMap(Optional::stream)
        .toList();
  }

  /** The paths that they name. */
  List<String> files() {
    return driver.all().stream()
        .filter(it -> it.values() == Values.FILE)
        .flatMap(it -> valuesOf(it.name()))
        .toList();
  }

  Optional<String> valueOf(String name) {
    return valuesOf(name).findFirst();
  }

  private Stream<String> valuesOf(String name) {
    return given.stream().filter(it -> Ascii.equalsIgnoreCase(it.name(), name)).map(Given::value);
  }

  private Optional<Flaw> flawOf(Given parameter) {
    Known known = driver.heeded(parameter.name()).orElse(null);
    if (known == null) {
      return Optional.of(unheeded(parameter));
    }
    String why;
    if (!known.values().include(parameter.value())) {
      why = "Give %s as " + known.values().words + ".";
    } else if (valuesOf(known.name()).distinct().count() > 1) {
      why = "It gives %s twice, and the driver would heed only one.";
    } else if (known.purpose() == Purpose.NEEDS_TLS && tls() == Tls.NEVER
        || known.purpose() == Purpose.NEEDS_VERIFICATION && tls() != Tls.VERIFIED) {
      why = "The driver would not use %s. Take it out, or give " + modeName() + "=verify-full.";
    } else {
      return Optional.empty();
    }
    return Optional.of(new Flaw(why.formatted(known.name()), isDispensable(known, parameter)));
  }

  private Flaw unheeded(Given parameter) {
    Optional<Known> own = driver.inAnyCase(parameter.name());
    Known meant = own.or(() -> DriverParameters.meantBy(parameter.name())).orElse(null);
    if (meant == null) {
      boolean mayBeSecret = given.stream().anyMatch(it -> (it.name() + it.value()).contains("@"));
      String name = Ascii.toLowerCase(parameter.name()).replaceAll("\\W", "?");
      return new Flaw(
          "A node does not pass the parameter '%s' to a driver. docs/configuration.md lists those that it does."
              .formatted(mayBeSecret ? "..." : name),
          /* isHarmless= */ false);
    }
    String advice =
        own.isPresent()
            ? "Spell it " + meant.name() + "."
            : "docs/configuration.md lists those that it heeds.";
    return new Flaw(
        "%s's driver would ignore the parameter %s. %s"
            .formatted(driver.server, parameter.name(), advice),
        isDispensable(meant, parameter));
  }

  private static boolean isDispensable(Known known, Given parameter) {
    return known.purpose() == Purpose.TUNING && !parameter.value().contains("=")
        || known.purpose() == Purpose.SECURITY && demandsNothing(parameter.value());
  }

  private static boolean demandsNothing(String value) {
    return DEMANDS_NOTHING.matcher(value).matches();
  }

  /** Of the two, PostgreSQL's driver follows the mode, and MariaDB's whichever asks for more. */
  private Optional<Flaw> contradiction() {
    String why = "%s and %s contradict each other. Give only %2$s.";
    return valueOf(modeName())
        .flatMap(
            mode -> valueOf(flagName()).filter(it -> demandsNothing(it) != demandsNothing(mode)))
        .map(
            flag ->
                new Flaw(why.formatted(flagName(), modeName()), tls().compareTo(Tls.ALWAYS) >= 0));
  }

  private Optional<Flaw> overriddenSetting() {
    String settings = valueOf(isPostgres() ? "options" : "sessionVariables").orElse("");
    try {
      settings = isPostgres() ? URLDecoder.decode(settings, UTF_8) : settings;
    } catch (IllegalArgumentException malformed) {
      return Optional.of(new Flaw("Write a % in options as %25.", /* isHarmless= */ false));
    }
    return SETTING
        .matcher(settings)
        .results()
        .map(found -> Ascii.toLowerCase(found.group(1)).replace('-', '_'))
        .filter(JdbcTarget::overrides)
        .findFirst()
        .map(name -> "Fencepost sets %s itself. Take it out.".formatted(name))
        .map(why -> new Flaw(why, /* isHarmless= */ true));
  }

  private Tls tls() {
    Optional<String> mode = valueOf(modeName()).map(Ascii::toLowerCase);
    boolean isFlagged = valueOf(flagName()).filter(it -> !demandsNothing(it)).isPresent();
    if (isFlagged && (mode.isEmpty() || !isPostgres())) {
      return Tls.VERIFIED;
    }
    return switch (mode.orElse(isPostgres() ? "prefer" : "disable")) {
      case "disable", "disabled", "false", "0" -> Tls.NEVER;
      case "allow", "prefer" -> Tls.IF_OFFERED;
      case "require", "required", "trust" -> Tls.ALWAYS;
      default -> Tls.VERIFIED;
    };
  }

  private String modeName() {
    return isPostgres() ? "sslmode" : "sslMode";
  }

  private String flagName() {
    return isPostgres() ? "ssl" : "useSSL";
  }

  private boolean isPostgres() {
    return driver == DriverParameters.POSTGRES;
  }
}
