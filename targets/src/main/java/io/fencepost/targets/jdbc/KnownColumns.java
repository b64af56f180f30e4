package io.fencepost.targets.jdbc;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.values.Capacity;
import io.fencepost.targets.jdbc.values.Column;
import io.fencepost.targets.jdbc.values.FlatFields;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * What a mapped table's columns were a moment ago, so that a part which they cannot keep is refused
 * before it is saved. Any thread may use it, and none waits. See journal/refusing-at-the-commit.md.
 */
final class KnownColumns {
  /** After this long a column may have been altered unseen, and nothing is refused. */
  static final long TRUSTED_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long FRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private record Rule(Column column, JsonPointer field, Optional<Capacity> capacity) {
    Optional<String> limitAgainst(JsonNode value) {
      return value.isNull()
          ? Optional.of("no null, so the field must have a value")
              .filter(any -> column.isRequired())
          : capacity.filter(it -> !it.mayFit().test(value)).map(Capacity::limit);
    }
  }

  private record Look(long nanos, List<? extends Column> columns, List<Rule> rules) {}

  private final List<JsonPointer> fields;
  private final Set<String> adopting;
  private final LongSupplier nanoClock;
  private volatile Look latest;

  /**
   * @param adopting the quoted names of the columns that an update may leave alone
   */
  KnownColumns(List<JsonPointer> fields, Set<String> adopting, LongSupplier nanoClock) {
    this.fields = fields;
    this.adopting = adopting;
    this.nanoClock = nanoClock;
    latest = new Look(nanoClock.getAsLong() - TRUSTED_NANOS, List.of(), List.of());
  }

  /** The work reads the columns from the catalogue. */
  TableSql learnFrom(Sql.Reply<TableSql> work) throws SQLException {
    long nanos = nanoClock.getAsLong();
    TableSql table = work.get();
    note(nanos, table.columns());
    return table;
  }

  synchronized void note(long nanos, List<? extends Column> columns) {
    Look before = latest;
    if (nanos - before.nanos >= 0) {
      latest =
          new Look(
              nanos, columns, columns.equals(before.columns) ? before.rules : rulesFor(columns));
    }
  }

  boolean areFresh() {
    return nanoClock.getAsLong() - latest.nanos < FRESH_NANOS;
  }

  /** Why the table is sure to reject that part. It quotes no data. */
  Optional<String> objectionTo(ByteString part) {
    Look look = latest;
    if (part.isEmpty()
        || look.rules.isEmpty()
        || nanoClock.getAsLong() - look.nanos >= TRUSTED_NANOS) {
      return Optional.empty();
    }
    try {
      List<JsonNode> values =
          FlatFields.of(part.toStringUtf8(), Lists.transform(look.rules, Rule::field));
      for (int i = 0; i < values.size(); i++) {
        Rule rule = look.rules.get(i);
        Optional<String> limit = rule.limitAgainst(values.get(i));
        if (limit.isPresent()) {
          return Optional.of(
              "The field '%s' does not fit the column %s. That is %s, and keeps %s."
                  .formatted(rule.field, rule.column.name(), rule.column.declared(), limit.get()));
        }
      }
    } catch (RejectedValue unreadable) {
      // That is not about a column. The delivery says what it is.
    }
    return Optional.empty();
  }

  private List<Rule> rulesFor(List<? extends Column> columns) {
    List<Rule> rules = new ArrayList<>();
    for (int i = 0; i < columns.size(); i++) {
      Column column = columns.get(i);
      Optional<Capacity> capacity = Capacity.of(column);
      if ((capacity.isPresent() || column.isRequired()) && !adopting.contains(column.name())) {
        rules.add(new Rule(column, fields.get(i), capacity));
      }
    }
    return rules;
  }
}
