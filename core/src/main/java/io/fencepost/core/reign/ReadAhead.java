package io.fencepost.core.reign;

import io.fencepost.core.port.Commons.Share;
import io.fencepost.core.port.Workers;
import io.fencepost.core.request.Call;
import io.fencepost.core.rights.RightsTable;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Records;
import io.fencepost.core.state.ShardState;
import io.fencepost.protocol.StoredRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the records that answers will need: at once from memory, or else on a worker. */
final class ReadAhead {
  /**
   * Over all of a node's batches. Further records are read one by one as they are answered, so that
   * few are in memory.
   */
  private static final int MAX_BYTES = 16 << 20;

  private static final int LEAST_BYTES = 1 << 20;

  /**
   * @param ifGone runs instead if the caller has gone, and its record has yet to be read
   */
  record Wanted(Call call, Consumer<Shown> then, Runnable ifGone) {}

  private final Share share;
  private final Workers workers;
  private final Records records;
  private final RightsTable rights;
  private final Map<Integer, String> databaseNames;

  /** Workers add to it. */
  private final AtomicLong heldBytes = new AtomicLong();

  ReadAhead(Workers workers, ShardState state, Share share) {
    this.share = share;
    this.workers = workers;
    records = state.records();
    rights = state.rights();
    databaseNames =
        state.queues().all().stream()
            .map(ApplyQueue::database)
            .collect(Collectors.toUnmodifiableMap(it -> it.getId(), it -> it.getName()));
  }

  /** On the calling thread. */
  Shown readNow(Call call) {
    return show(call, recordFor(call));
  }

  /** It is good for nothing but to {@link #show} to that call. */
  StoredRecord recordFor(Call call) {
    return records.read(call.entity(), valuesShownTo(call));
  }

  private IntPredicate valuesShownTo(Call call) {
    return database ->
        rights.filterFor(call.request()).shows(databaseNames.getOrDefault(database, ""));
  }

  /** Null if it is not in memory. */
  @Nullable Shown readIfInMemory(Call call) {
    StoredRecord record = records.readIfInMemory(call.entity(), valuesShownTo(call));
    return record == null ? null : show(call, record);
  }

  Shown show(Call call, StoredRecord record) {
    return Shown.of(call, record, databaseNames, rights);
  }

  /**
   * @param ready is given what hands the records to those who want them, and must run that once. It
   *     is called before this returns if no worker is needed.
   */
  void start(List<Wanted> batch, Consumer<Runnable> ready) {
    List<Shown> read = read(batch, new ArrayList<>(batch.size()), this::readIfInMemory);
    Consumer<List<Shown>> done = all -> ready.accept(() -> handOut(batch, all));
    if (read.size() == batch.size()) {
      done.accept(read);
    } else {
      workers.run(() -> read(batch, read, this::readNow), done);
    }
  }

  /** Adds to those that have been read, until the reader has none or they take too much. */
  private List<Shown> read(
      List<Wanted> batch, List<Shown> read, Function<Call, @Nullable Shown> reader) {
    while (read.size() < batch.size() && heldBytes.get() < share.of(MAX_BYTES, LEAST_BYTES)) {
      Shown shown = reader.apply(batch.get(read.size()).call());
      if (shown == null) {
        break;
      }
      read.add(shown);
      heldBytes.addAndGet(shown.wireBytes());
    }
    return read;
  }

  private void handOut(List<Wanted> batch, List<Shown> read) {
    for (int i = 0; i < batch.size(); i++) {
      Wanted wanted = batch.get(i);
      if (i < read.size()) {
        heldBytes.addAndGet(-read.get(i).wireBytes());
        wanted.then().accept(read.get(i));
      } else if (wanted.call().caller().isGone()) {
        wanted.ifGone().run();
      } else {
        wanted.then().accept(readNow(wanted.call()));
      }
    }
  }
}
