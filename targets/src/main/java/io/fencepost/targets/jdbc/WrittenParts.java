package io.fencepost.targets.jdbc;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.HeldRow.Since;
import io.fencepost.protocol.Write;
import io.fencepost.targets.FenceRule;
import io.fencepost.targets.jdbc.FenceTable.Detail;
import io.fencepost.targets.jdbc.FenceTable.Entry;
import io.fencepost.targets.jdbc.delivery.ReadBack;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.values.PartDigest;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Keeps the {@link PartDigest} of what a department's own statements were last given, beside each
 * token. It goes back with a restore, and so tells what the backup should hold. An earlier
 * version's fence has no column for it, and is used without until that has been added.
 *
 * <p>A note reads {@code token:digest}. After a give-up, a space and the data token follow. Last
 * comes the word of a {@link ReadBack}, if there is one.
 */
public final class WrittenParts {
  /** One transaction's view. */
  public final class Notes {
    private final Connection connection;
    private final Map<String, Entry> before;
    private final Map<String, ByteString> written = new HashMap<>();

    /** Of the last write of each entity that has one, whether or not that passes. */
    private final Map<String, Map.Entry<Long, ReadBack>> readBacks = new HashMap<>();

    /** They stand in where none was noted, and are stored with any note of their entity. */
    private final Map<String, ReadBack> presumed = new HashMap<>();

    private Notes(Connection connection, List<String> entities) throws SQLException {
      this.connection = connection;
      // An answer that came after the tokens were advanced would give the places that rows have
      // left.
      before = fence.entries(connection, entities, Detail.APPLIED, /* locking= */ false).get();
    }

    boolean isDeleted(String entity) {
      return digestOf(entity).filter(PartDigest.DELETED::equals).isPresent();
    }

    void add(Write write) {
      if (write.getKind() != Write.Kind.TOKEN_ONLY) {
        written.put(write.getEntity(), write.getValue());
      }
    }

    public void addReadBack(Write write, ReadBack found) {
      readBacks.put(write.getEntity(), Map.entry(write.getToken(), found));
    }

    public void presume(String entity, ReadBack readBack) {
      presumed.put(entity, readBack);
    }

    /** As of the start of this transaction. */
    public Optional<ReadBack> readBackOf(String entity) {
      boolean neverHadData =
          dataTokenIn(before, entity).equals(Optional.of(0L))
              && digestIn(before, entity).equals(Optional.of(PartDigest.UNKNOWN));
      return readBackIn(before, entity)
          .or(() -> Optional.ofNullable(presumed.get(entity)))
          .or(() -> Optional.of(ReadBack.NO_ROW).filter(it -> neverHadData));
    }

    /** Takes the writes that have advanced their tokens, each entity's in order. */
    void store(List<Write> passed) throws SQLException {
      Map<String, Long> tokens = new TreeMap<>();
      Map<String, Long> dataTokens = new HashMap<>();
      Map<String, Optional<ReadBack>> found = new HashMap<>();
      Sql.flush(connection);
      for (Write write : passed) {
        String entity = write.getEntity();
        if (write.getKind() != Write.Kind.TOKEN_ONLY) {
          found.put(
              entity,
              Optional.ofNullable(readBacks.get(entity))
                  .filter(it -> it.getKey() == write.getToken())
                  .map(Map.Entry::getValue));
        } else if (digestOf(entity).isEmpty()) {
          // The next update will not bring that part again.
          importedPartOf(write).ifPresent(part -> written.put(entity, part));
        }
        long noted = dataTokenIn(before, entity).orElse(write.getPrevious());
        dataTokens.put(
            entity, FenceRule.dataTokenAfter(write, dataTokens.getOrDefault(entity, noted)));
        tokens.put(entity, write.getToken());
        add(write);
      }
      List<Write> notes = new ArrayList<>();
      for (Map.Entry<String, Long> each : tokens.entrySet()) {
        long token = each.getValue();
        Write.Builder note =
            Write.newBuilder().setEntity(each.getKey()).setToken(token).setPrevious(token);
        long dataToken = dataTokens.getOrDefault(each.getKey(), token);
        Optional<String> digest = digestOf(each.getKey());
        if (dataToken < token) {
          digest = Optional.of(digest.orElse(PartDigest.UNKNOWN) + " " + dataToken);
        }
        String readBack =
            found
                .getOrDefault(each.getKey(), readBackOf(each.getKey()))
                .map(it -> " " + it.word())
                .orElse("");
        digest
            .map(text -> ByteString.copyFromUtf8(prefixFor(token) + text + readBack))
            .ifPresent(text -> notes.add(note.setValue(text).build()));
      }
      fence.update(connection, notes, Applied.COLUMN);
    }

    public Optional<String> digestOf(String entity) {
      ByteString part = written.get(entity);
      return part == null ? digestIn(before, entity) : Optional.of(PartDigest.of(part));
    }
  }

  private final FenceTable fence;
  private final CachedCheck column = new CachedCheck();
  private volatile boolean mayLackColumn = true;

  WrittenParts(FenceTable fence) {
    this.fence = fence;
  }

  /** The part as which the entity's row was imported, if this is the first update since. */
  public static Optional<ByteString> importedPartOf(Write write) {
    return Optional.of(write.getReplaces())
        .filter(part -> write.hasReplaces() && write.getPrevious() == 0 && !write.getRepair());
  }

  /** The statements that add the column. None, if it is there. */
  List<String> migration(Connection connection) throws SQLException {
    List<String> statements = new AppliedTable(fence, /* isFence= */ true).migration(connection);
    mayLackColumn = !statements.isEmpty();
    if (mayLackColumn) {
      column.forget();
    }
    return statements;
  }

  boolean mayLackColumn() {
    return mayLackColumn;
  }

  /** Once the writes' tokens are locked. Empty if the fence has no place for notes. */
  Optional<Notes> begin(Connection connection, List<Write> writes) throws SQLException {
    List<String> entities = writes.stream().map(Write::getEntity).sorted().distinct().toList();
    return entities.isEmpty()
            || column.fault(connection, it -> migration(it).stream().findAny()).isPresent()
        ? Optional.empty()
        : Optional.of(new Notes(connection, entities));
  }

  /**
   * Adds to each row whether it has changed since it was written.
   *
   * @param statement the hash of the present {@code read}
   */
  List<HeldRow> judge(Connection connection, List<HeldRow> rows, String statement)
      throws SQLException {
    Map<String, Entry> entries =
        rows.isEmpty() || !migration(connection).isEmpty()
            ? Map.of()
            : fence
                .entries(
                    connection, Lists.transform(rows, HeldRow::getEntity), Detail.APPLIED, false)
                .get();
    return rows.stream().map(row -> judged(row, entries, statement)).toList();
  }

  private static HeldRow judged(HeldRow row, Map<String, Entry> entries, String statement) {
    String entity = row.getEntity();
    HeldRow.Builder judged = row.toBuilder().setSince(Since.UNRECORDED);
    // A delivery may have come since the row was read.
    if (entries.getOrDefault(entity, Entry.NONE).token() == row.getToken()) {
      digestIn(entries, entity)
          .ifPresent(digest -> judged.setSince(PartDigest.since(digest, row.getValue())));
      dataTokenIn(entries, entity).ifPresent(judged::setDataToken);
      readBackIn(entries, entity)
          .filter(it -> it.statement().equals(statement))
          .ifPresent(
              readBack -> {
                readBack.withheld().ifPresent(judged::setWithheld);
                judged.setUnlikeReadBack(row.hasValue() && readBack.isUnlike(row.getValue()));
              });
    }
    return judged.build();
  }

  static Optional<String> digestIn(Map<String, Entry> entries, String entity) {
    return wordsIn(entries, entity).findFirst();
  }

  private static Optional<ReadBack> readBackIn(Map<String, Entry> entries, String entity) {
    return wordsIn(entries, entity).flatMap(word -> ReadBack.parse(word).stream()).findFirst();
  }

  private static Optional<Long> dataTokenIn(Map<String, Entry> entries, String entity) {
    return wordsIn(entries, entity).skip(1).findFirst().map(Longs::tryParse);
  }

  /** An earlier version advances the token and leaves the note, which then says nothing. */
  private static Stream<String> wordsIn(Map<String, Entry> entries, String entity) {
    Entry entry = entries.getOrDefault(entity, Entry.NONE);
    String prefix = prefixFor(entry.token());
    String text = entry.detail();
    return text != null && text.startsWith(prefix)
        ? Splitter.on(' ').splitToStream(text.substring(prefix.length()))
        : Stream.empty();
  }

  private static String prefixFor(long token) {
    return token + ":";
  }
}
