package io.fencepost.targets.jdbc.mariadb;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
import io.fencepost.targets.jdbc.CachedCheck;
import io.fencepost.targets.jdbc.Dialect;
import io.fencepost.targets.jdbc.NamedStatement;
import io.fencepost.targets.jdbc.values.Fields;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * MariaDB takes digits that are no member of an ENUM for a position, and those of a SET for a row
 * of bits, even in strict mode. This rejects them before one statement is given them. A database's
 * threads share it, and may race.
 */
public final class Positions {
  private static final Pattern DIGITS = Pattern.compile("\\s*+[-+]?\\d{1,21}\\s*");

  private static final String NO_MEMBER =
      ":%1$s is no member of an ENUM or SET of %2$s, which would take it for a position. If it goes elsewhere, let the statement show that: with a list of columns, as `column = :%1$s`, or as CAST(:%1$s AS SIGNED).";

  private static final String NO_BITS =
      ":%1$s is beyond a DECIMAL, and may go to a BIT of %2$s. If it goes elsewhere, say CAST(:%1$s AS DOUBLE).";

  private final Dialect dialect;
  private final NamedStatement statement;
  private final Supplier<List<String>> destinations;
  private final Supplier<List<Boolean>> storedWhole;
  private final CachedCheck bill = new CachedCheck();
  private volatile List<Enumeration> named = List.of();

  public Positions(Dialect dialect, NamedStatement statement) {
    this.dialect = dialect;
    this.statement = statement;
    String sql = statement.sql();
    destinations =
        Suppliers.memoize(() -> new Destinations(sql, NamedStatement.outline(dialect, sql)).all());
    storedWhole =
        Suppliers.memoize(
            () -> new Destinations(sql, NamedStatement.outline(dialect, sql)).storedWhole());
  }

  /** What arguments are judged by, which may be some seconds old. Call this before the others. */
  public List<Enumeration> known(Connection connection) throws SQLException {
    bill.fault(connection, this::lookAgain);
    return named;
  }

  /**
   * Once the statement has run, its locks keep its tables and routines as they are. If there is
   * more than was known, the transaction fails as in a deadlock, and so is run again.
   */
  public void requireNoMoreThan(Connection connection, List<Enumeration> known)
      throws SQLException {
    if (!known.containsAll(dialect.enumerationsUsedBy(connection, statement.sql()))) {
      lookAgain(connection);
      if (!known.containsAll(named)) {
        throw new SQLException("A column or a parameter has just changed its type.", "40001");
      }
    }
  }

  /** A table or routine in which a bound number would become another. A repair counts at once. */
  public Optional<String> misreaderOfNumbers(Connection connection) throws SQLException {
    if (Enumeration.misreaderAmong(named).isPresent()) {
      lookAgain(connection);
    }
    return Enumeration.misreaderAmong(named);
  }

  public void requireNoneAmong(Connection connection, List<JsonNode> arguments)
      throws SQLException {
    // A repair of the column counts at once.
    if (faultAmong(arguments).isPresent()) {
      lookAgain(connection);
      Optional<String> fault = faultAmong(arguments);
      if (fault.isPresent()) {
        throw new RejectedValue(fault.get());
      }
    }
  }

  /** A BIT would take the letters of a number that keeps its spelling. Call this second. */
  public List<JsonNode> withPlainBits(List<JsonNode> arguments) throws RejectedValue {
    List<JsonNode> plain = new ArrayList<>(arguments);
    for (Enumeration type : named) {
      for (int i = 0; i < plain.size() && type.isBits(); i++) {
        if (MariaDb.isNoPlainDecimal(plain.get(i))
            && storedWhole.get().get(i)
            && type.mayGet(destinations.get().get(i))) {
          BigDecimal number = plain.get(i).decimalValue();
          if (!MariaDb.fitsDecimal(number)) {
            throw new RejectedValue(NO_BITS.formatted(statement.parameters().get(i), type.owner()));
          }
          plain.set(i, Fields.parse(number.toPlainString()));
        }
      }
    }
    return plain;
  }

  private Optional<String> lookAgain(Connection connection) throws SQLException {
    named = dialect.enumerationsNamedBy(connection, statement.sql());
    return Optional.empty();
  }

  private Optional<String> faultAmong(List<JsonNode> arguments) {
    for (Enumeration type : named) {
      for (int i = 0; i < arguments.size(); i++) {
        String parameter = statement.parameters().get(i);
        if (!type.isBits()
            && !List.of("token", "previous", "index").contains(parameter)
            && type.mayGet(destinations.get().get(i))
            && isPosition(arguments.get(i), statement.cast().contains(i), type)) {
          return Optional.of(NO_MEMBER.formatted(parameter, type.owner()));
        }
      }
    }
    return Optional.empty();
  }

  private static boolean isPosition(JsonNode value, boolean isCast, Enumeration type) {
    if (MariaDb.isBeyondLong(value) && !isCast) {
      // The server rounds it.
      int members = type.members().size();
      return Math.abs(value.doubleValue()) < (type.isSet() ? Math.pow(2, members) : members + 1);
    }
    boolean mayBeRespelled =
        MariaDb.isBeyondLong(value) && MariaDb.fitsDecimal(value.decimalValue());
    return isPosition(String.valueOf(MariaDb.bound(value)), type)
        || (mayBeRespelled && isPosition(value.decimalValue().toPlainString(), type));
  }

  private static boolean isPosition(String text, Enumeration type) {
    if (!DIGITS.matcher(text).matches() || type.members().contains(text.replaceFirst(" +$", ""))) {
      return false;
    }
    BigInteger number = new BigInteger(text.strip()).abs();
    return type.isSet()
        ? number.bitLength() <= type.members().size()
        : number.compareTo(BigInteger.valueOf(type.members().size())) <= 0;
  }
}
