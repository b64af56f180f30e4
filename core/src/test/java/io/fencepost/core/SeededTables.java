package io.fencepost.core;

import com.google.protobuf.ByteString;
import io.fencepost.core.port.Databases;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.AskedKey;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.KeyTrace;
import io.fencepost.protocol.RepairTrace;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Department databases that hold rows already. A read may be slow on its way there, and back. */
final class SeededTables implements Databases {
  record Applied(String database, HeldRow before, Write write) {}

  private record Key(String database, String entity) {}

  final List<Applied> applied = new ArrayList<>();
  final Set<String> down = new HashSet<>();
  final Set<String> hung = new HashSet<>();

  /** Each reads its rows when it is called, and returns what hands them over. */
  final List<Supplier<Runnable>> hungReads = new ArrayList<>();

  int longestReadMillis = 3;
  int mostReadBytes = Integer.MAX_VALUE;
  int reads;
  boolean rejectsUpdates;

  private final SeededShards world;
  private final Map<Key, HeldRow> rows = new HashMap<>();

  final Set<KeyTrace> keys = new HashSet<>();

  SeededTables(SeededShards world) {
    this.world = world;
  }

  void put(String database, String entity, long token, String value) {
    HeldRow.Builder row = HeldRow.newBuilder().setEntity(entity).setToken(token);
    rows.put(new Key(database, entity), row.setValue(ByteString.copyFromUtf8(value)).build());
  }

  /** The update after that token was given up, and no part has come since. */
  void setDataToken(String database, String entity, long token) {
    rows.put(
        new Key(database, entity), row(database, entity).toBuilder().setDataToken(token).build());
  }

  /** A resync has given it its token again, past the updates above that one. */
  void setLost(String database, String entity, long after) {
    HeldRow row = row(database, entity);
    RepairTrace.Run.Builder run =
        RepairTrace.Run.newBuilder().setAfter(after).setThrough(row.getToken());
    rows.put(new Key(database, entity), row.toBuilder().addLost(run).build());
  }

  HeldRow row(String database, String entity) {
    HeldRow none = HeldRow.newBuilder().setEntity(entity).setValue(ByteString.EMPTY).build();
    return rows.getOrDefault(new Key(database, entity), none);
  }

  @Override
  public void offer(
      Database database, List<Write> writes, Consumer<List<Answer>> done, Consumer<String> failed) {
    world.within(
        5,
        () -> {
          if (down.contains(database.getName())) {
            failed.accept("It is down");
          } else {
            done.accept(writes.stream().map(write -> apply(database.getName(), write)).toList());
          }
        });
  }

  @Override
  public void read(
      Database database,
      List<String> entities,
      boolean withValues,
      Consumer<List<HeldRow>> answered,
      Consumer<String> failed) {
    reads++;
    Supplier<Runnable> read = () -> readNow(database, entities, answered, failed);
    if (hung.contains(database.getName())) {
      hungReads.add(read);
    } else {
      world.within(delayMillis(), () -> world.within(delayMillis(), read.get()));
    }
  }

  @Override
  public void mayHaveHad(
      Database database,
      List<AskedKey> asked,
      Consumer<List<Boolean>> answered,
      Consumer<String> failed) {
    if (down.contains(database.getName())) {
      world.within(3, () -> failed.accept("It is down"));
    } else if (!hung.contains(database.getName())) {
      List<Boolean> had = asked.stream().map(it -> keys.contains(it.getKey())).toList();
      world.within(3, () -> answered.accept(had));
    }
  }

  /** As if these were the same databases, which another cluster reaches. */
  void goOnFrom(SeededTables other) {
    rows.putAll(other.rows);
    keys.addAll(other.keys);
  }

  private int delayMillis() {
    return world.random.nextInt(4) == 0 ? longestReadMillis : 3;
  }

  private Runnable readNow(
      Database database,
      List<String> entities,
      Consumer<List<HeldRow>> answered,
      Consumer<String> failed) {
    List<HeldRow> found = entities.stream().map(it -> row(database.getName(), it)).toList();
    if (down.contains(database.getName())) {
      return () -> failed.accept("It is down");
    } else if (found.stream().mapToInt(HeldRow::getSerializedSize).sum() > mostReadBytes) {
      return () -> failed.accept("The answer is too large");
    }
    return () -> answered.accept(found);
  }

  private Answer apply(String database, Write write) {
    HeldRow held = row(database, write.getEntity());
    Answer.Builder answer = Answer.newBuilder().setToken(held.getToken());
    if (write.getToken() <= held.getToken()) {
      return answer.setVerdict(Verdict.STALE).addAllLost(held.getLostList()).build();
    } else if (write.getPrevious() != held.getToken()) {
      return answer.setVerdict(Verdict.GAP).build();
    } else if (write.getFirst() && !held.getValue().isEmpty()) {
      return answer.setVerdict(Verdict.UNADOPTED).build();
    } else if (rejectsUpdates && write.getKind() == Write.Kind.UPDATE) {
      return answer.setVerdict(Verdict.REJECTED).build();
    }
    applied.add(new Applied(database, held, write));
    keys.add(write.getKey());
    ByteString value =
        write.getKind() == Write.Kind.TOKEN_ONLY ? held.getValue() : write.getValue();
    put(database, write.getEntity(), write.getToken(), value.toStringUtf8());
    return answer.setVerdict(Verdict.APPLIED).setToken(write.getToken()).build();
  }
}
