package io.fencepost.targets.jdbc.ties;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.ColumnMapping;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.protocol.MappedColumns;
import io.fencepost.protocol.MappedList;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.FenceTable.Detail;
import io.fencepost.targets.jdbc.RowChanges;
import io.fencepost.targets.jdbc.WriteStrategy;
import io.fencepost.targets.jdbc.values.Fields;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What ties an update to other entities'. One that changes none of these fields of its part,
 * deletes nothing and has no tied event may change places with any other entity's.
 *
 * @param anyRowTies whether it matters that a row exists, although those fields are null
 * @param tiedEvents their types
 * @param areInRows whether {@link WriteStrategy#read} shows the fields
 * @param lists a field may be a {@linkplain MappedList#pathOf path} through one of these
 */
public record TyingFields(
    List<JsonPointer> fields,
    boolean anyRowTies,
    Set<String> tiedEvents,
    boolean areInRows,
    List<MappedList> lists) {
  private static final int ROWS_AT_ONCE = 256;

  /**
   * @param keeps whether a part has the tying fields that its entity has at that token
   */
  private record Standing(long token, Predicate<ByteString> keeps) {}

  /**
   * Empty if one of the columns gets its value from elsewhere, as a generated one does, and the
   * operator has not named the fields behind it.
   */
  static Optional<TyingFields> of(Set<String> columns, JdbcOptions options) {
    ColumnMapping mapping = options.getColumns();
    Set<JsonPointer> fields = new LinkedHashSet<>();
    options.getTyingFieldsList().forEach(field -> fields.add(Fields.pointer(field)));
    boolean anyRowTies = false;
    for (String column : columns) {
      List<JsonPointer> mapped =
          MappedColumns.fieldsOf(mapping).entrySet().stream()
              .filter(it -> it.getKey().equalsIgnoreCase(column))
              .map(it -> Fields.pointer(it.getValue()))
              .toList();
      fields.addAll(mapped);
      if (column.equals(KeyCatalogue.Key.ANY_ROW)
          || column.equalsIgnoreCase(mapping.getKeyColumn())) {
        anyRowTies = true;
      } else if (mapped.isEmpty()) {
        if (options.getTyingFieldsCount() == 0) {
          return Optional.empty();
        }
        anyRowTies = true;
      }
    }
    Set<String> tiedEvents = Set.copyOf(options.getTiedEventsList());
    return Optional.of(
        new TyingFields(
            List.copyOf(fields),
            anyRowTies,
            tiedEvents,
            !options.hasStatements(),
            MappedList.allOf(mapping)));
  }

  /** It follows "Updates that". */
  String described() {
    List<String> ways = new ArrayList<>();
    if (!fields.isEmpty()) {
      ways.add(
          "change " + fields.stream().map(JsonPointer::toString).sorted().collect(joining(" or ")));
    }
    if (!tiedEvents.isEmpty()) {
      ways.add("have the event " + tiedEvents.stream().sorted().collect(joining(" or ")));
    }
    ways.add(anyRowTies ? "add or delete a row" : "delete a part");
    return String.join(", or ", ways);
  }

  public boolean tiesWhateverTheRow(Write write) {
    return write.getKind() == Write.Kind.RESTORE
        || write.getKind() == Write.Kind.UPDATE && write.getValue().isEmpty()
        || !tiedEvents.isEmpty()
            && write.getEventsList().stream().anyMatch(it -> tiedEvents.contains(it.getType()));
  }

  /** Whether it is tied for being its entity's first, unless it is a repeat. */
  public boolean addsTyingRow(Write write) {
    return anyRowTies && write.getFirst() && write.getKind() == Write.Kind.UPDATE;
  }

  /**
   * @param before the part that the write replaces, if that is known
   */
  public boolean tiesAfter(@Nullable ByteString before, Write write) {
    if (tiesWhateverTheRow(write) || write.getKind() == Write.Kind.TOKEN_ONLY) {
      return tiesWhateverTheRow(write);
    }
    return before == null || !areAlike(before, write.getValue());
  }

  /** Whether there is an earlier part, and the later one has its fields. */
  boolean areAlike(ByteString earlier, ByteString later) {
    try {
      return !earlier.isEmpty() && (fields.isEmpty() || valuesOf(earlier).equals(valuesOf(later)));
    } catch (RejectedValue unreadable) {
      return false;
    }
  }

  /**
   * Tells which are tied, of a transaction's writes that follow their entities' tokens or untied
   * writes.
   */
  public Predicate<Write> among(
      List<Write> writes, RowChanges rows, WriteStrategy strategy, Connection connection)
      throws SQLException {
    Predicate<Write> keepsFields = rows.keeping(fields).orElse(null);
    if (keepsFields == null) {
      Set<Write> untied = Sets.newIdentityHashSet();
      untiedAmong(writes, strategy, connection).stream().forEach(it -> untied.add(writes.get(it)));
      return write -> !untied.contains(write);
    }
    return write ->
        tiesWhateverTheRow(write)
            || write.getKind() == Write.Kind.UPDATE
                && (anyRowTies && !rows.hasRow(write.getEntity()) || !keepsFields.test(write));
  }

  /**
   * The places of the untied updates in the batch. The digests beside the tokens tell, as they do
   * within a transaction. Only an entity that has none has its row read.
   */
  public BitSet untiedAmong(List<Write> batch, WriteStrategy strategy, Connection connection)
      throws SQLException {
    Map<String, Standing> standings = new HashMap<>();
    List<String> entities = batch.stream().map(Write::getEntity).distinct().sorted().toList();
    Foresight.Notes notes = strategy.notesOn(this).orElse(null);
    if (notes != null) {
      strategy
          .fence()
          .entries(connection, entities, Detail.APPLIED, /* locking= */ false)
          .get()
          .forEach(
              (entity, noted) ->
                  notes
                      .keeping(entity, noted)
                      .ifPresent(it -> standings.put(entity, new Standing(noted.token(), it))));
    }
    // Such a write may replace what someone else has put into the row.
    batch.stream()
        .filter(it -> it.hasSeen() || it.getDecision() || it.getRepair())
        .forEach(it -> standings.remove(it.getEntity()));
    List<String> unnoted = entities.stream().filter(it -> !standings.containsKey(it)).toList();
    for (List<String> some : Lists.partition(unnoted, ROWS_AT_ONCE)) {
      for (HeldRow row : strategy.read(connection, some, /* withValues= */ areInRows)) {
        standings.put(
            row.getEntity(),
            new Standing(row.getToken(), part -> agree(part, row.getValue(), strategy)));
      }
    }
    BitSet untied = new BitSet();
    for (int place = 0; place < batch.size(); place++) {
      Write write = batch.get(place);
      Standing before = requireNonNull(standings.get(write.getEntity()));
      if (write.getToken() <= before.token()) {
        untied.set(place);
      } else if (write.getPrevious() == before.token()) {
        boolean keepsValue = write.getKind() == Write.Kind.TOKEN_ONLY;
        untied.set(
            place,
            !tiesWhateverTheRow(write) && (keepsValue || before.keeps().test(write.getValue())));
        Predicate<ByteString> keeps =
            keepsValue || untied.get(place)
                ? before.keeps()
                : part -> agree(part, write.getValue(), strategy);
        standings.put(write.getEntity(), new Standing(write.getToken(), keeps));
      }
    }
    return untied;
  }

  private List<JsonNode> valuesOf(ByteString part) throws RejectedValue {
    JsonNode whole = Fields.parse(part.toStringUtf8());
    List<JsonNode> values = new ArrayList<>();
    for (JsonPointer field : fields) {
      whole = unfolded(whole, field);
      Optional<MappedList> list = listOf(field);
      values.add(list.isPresent() ? list.get().at(whole, field) : Fields.at(whole, field));
    }
    return values;
  }

  /**
   * A column of text gives its JSON back as a string, and a part may hold it so too.
   *
   * @throws RejectedValue if a string on the way to the field is no JSON
   */
  private static JsonNode unfolded(JsonNode value, JsonPointer field) throws RejectedValue {
    if (field.matches()) {
      return value;
    }
    JsonNode tree = value.isTextual() ? Fields.parse(value.asText()) : value;
    boolean isEach = field.getMatchingProperty().equals("*");
    if (tree instanceof ObjectNode object) {
      for (Map.Entry<String, JsonNode> each : object.properties()) {
        if (isEach || each.getKey().equals(field.getMatchingProperty())) {
          each.setValue(unfolded(each.getValue(), field.tail()));
        }
      }
    } else if (tree instanceof ArrayNode array) {
      for (int i = 0; i < array.size(); i++) {
        if (isEach || i == field.getMatchingIndex()) {
          array.set(i, unfolded(array.get(i), field.tail()));
        }
      }
    }
    return tree;
  }

  private Optional<MappedList> listOf(JsonPointer field) {
    return lists.stream().filter(list -> list.hasPath(field)).findFirst();
  }

  private boolean agree(ByteString part, ByteString before, WriteStrategy strategy) {
    if (!areInRows) {
      return fields.isEmpty() && !anyRowTies;
    }
    try {
      List<JsonNode> values = valuesOf(part);
      if (before.isEmpty()) {
        return !anyRowTies && values.stream().allMatch(JsonNode::isNull);
      }
      List<JsonNode> earlier = valuesOf(before);
      if (values.equals(earlier)) {
        return true;
      }
      // A row may spell the same value in another way.
      JsonNode changed = Fields.parse(before.toStringUtf8());
      for (int i = 0; i < fields.size(); i++) {
        if (listOf(fields.get(i)).isEmpty()) {
          changed = Fields.with(changed, fields.get(i), values.get(i));
        } else if (!values.get(i).equals(earlier.get(i))) {
          return false;
        }
      }
      return strategy.matches(ByteString.copyFromUtf8(changed.toString()), before);
    } catch (RejectedValue unreadable) {
      return false;
    }
  }
}
