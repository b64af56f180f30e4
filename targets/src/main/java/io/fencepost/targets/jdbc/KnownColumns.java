package io.fencepost.targets.jdbc;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.values.Column;
import io.fencepost.targets.jdbc.values.ColumnRule;
import io.fencepost.targets.jdbc.values.Fields;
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

  private record Rule(Column column, JsonPointer field, ColumnRule test) {}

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

  /** However old they are. None, before the first transaction. */
  List<? extends Column> latest() {
    return latest.columns;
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
      List<JsonNode> values = valuesOf(part, look.rules);
      for (int i = 0; i < values.size(); i++) {
        Optional<String> objection = look.rules.get(i).test.objectionTo(values.get(i));
        if (objection.isPresent()) {
          return objection;
        }
      }
    } catch (RejectedValue unreadable) {
      // That is not about a column. The delivery says what it is.
    }
    return Optional.empty();
  }

  /** It makes a tree only if some column needs one. */
  private static List<JsonNode> valuesOf(ByteString part, List<Rule> rules) throws RejectedValue {
    List<JsonPointer> wanted = Lists.transform(rules, Rule::field);
    if (rules.stream().noneMatch(it -> it.column.needsTree())) {
      return FlatFields.of(part.toStringUtf8(), wanted);
    }
    List<JsonNode> values = Fields.split(part, wanted);
    for (int i = 0; i < values.size(); i++) {
      if (!rules.get(i).column.needsTree()) {
        values.set(i, Fields.flat(values.get(i)));
      }
    }
    return values;
  }

  private List<Rule> rulesFor(List<? extends Column> columns) {
    List<Rule> rules = new ArrayList<>();
    for (int i = 0; i < columns.size(); i++) {
      Column column = columns.get(i);
      JsonPointer field = fields.get(i);
      if (!adopting.contains(column.name())) {
        column.rule(field.toString()).ifPresent(test -> rules.add(new Rule(column, field, test)));
      }
    }
    return rules;
  }
}
