package io.fencepost.core.reign;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.fencepost.core.courier.Courier;
import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Fates;
import io.fencepost.core.state.Fates.Span;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.core.state.Records;
import io.fencepost.protocol.DatabaseDelivery.State;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.StoredPart;
import io.fencepost.protocol.StoredRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Asks databases whether they still have what they confirmed. Every wait does, since nothing else
 * can rule a restore out: behind a proxy, a fail-over need not even end a connection.
 */
final class Inquiries {
  /** A database that is well answers sooner. */
  static final long PROMPT_MILLIS = 400;

  /** A request that goes on waiting asks again this often, so that it ends on no old answer. */
  private static final long RENEWAL_MILLIS = 1_000;

  /**
   * What counts of a row, and until when it may stand in for a new read.
   *
   * @param unnoted the losses that a lost past has left there, and no import has listed yet
   */
  record Sighting(long token, boolean lacksRow, List<Loss> unnoted, long freshUntilMillis) {}

  private record Source(ApplyQueue queue, boolean withValues) {}

  private final Context reign;
  private final Function<ApplyQueue, Courier> couriers;
  private final AwaitedChains chains;
  private final Map<Source, RowReader> readers = new HashMap<>();

  /** One request's question to one database. */
  final class Inquiry implements RowReader.Asker {
    private final ApplyQueue queue;
    private final String entity;
    private final Runnable changed;
    private Span update;
    private long confirmed;
    private Optional<AwaitedRow> awaited = Optional.empty();
    private @Nullable RowReader reader;
    private @Nullable Sighting sighting;
    private @Nullable State state;
    private boolean cancelled;
    private long askedMillis;
    private long endMillis = Long.MAX_VALUE;
    private Timers.@Nullable Timer renewal;

    private Inquiry(ApplyQueue queue, String entity, Span update, Runnable changed) {
      this.queue = queue;
      this.entity = entity;
      this.update = update;
      this.changed = changed;
    }

    /** {@code TIMED_OUT} until the database has answered, or if its answer does not tell. */
    State state() {
      return state == null ? State.TIMED_OUT : state;
    }

    @Nullable Sighting sighting() {
      return sighting;
    }

    /** Within how long an answer is to be expected. Not positive if none is. */
    long dueInMillis() {
      long silentMillis = reader == null ? 0 : reader.silentMillis();
      return state == null ? PROMPT_MILLIS - silentMillis : 0;
    }

    /** For one that nobody may be left to cancel. */
    void endAfter(long millis) {
      endMillis = nowMillis() + millis;
    }

    void cancel() {
      cancelled = true;
      if (renewal != null) {
        reign.timers().cancel(renewal);
      }
      if (reader != null) {
        reader.cancel(entity, this);
      }
    }

    @Override
    public void delayed() {
      state = null;
      sighting = null;
      changed.run();
    }

    @Override
    public void shown(HeldRow row) {
      if (awaited.isEmpty()) {
        shown(row, /* lacksRow= */ false);
        return;
      }
      AwaitedRow wanted = awaited.get();
      Ports ports = reign.ports();
      ports
          .workers()
          .run(() -> !wanted.isMetBy(row, ports.databases()), lacks -> shown(row, lacks));
    }

    private void shown(HeldRow row, boolean lacksRow) {
      if (cancelled) {
        return;
      }
      if (row.getToken() < confirmed) {
        couriers.apply(queue).foundBehind(entity, confirmed, row.getToken());
      }
      long tookMillis = nowMillis() - askedMillis;
      // A slow database cannot be asked within a lock's turn, so its latest answer has to do.
      long lastsMillis =
          PROMPT_MILLIS + (tookMillis < PROMPT_MILLIS ? 0 : RENEWAL_MILLIS + tookMillis);
      List<Loss> unnoted = queue.fates().unnoted(entity, row.getLostList());
      judge(new Sighting(row.getToken(), lacksRow, unnoted, nowMillis() + lastsMillis));
    }

    private void begin(StoredPart part, @Nullable Sighting earlier) {
      if (cancelled) {
        return;
      }
      QueueEntry oldest = chains.of(queue, entity).oldest();
      confirmed = Arrival.before(oldest, Span.exactly(part.getToken())).most();
      update = update.endingAt(confirmed);
      awaited = AwaitedRow.of(queue, entity, part, oldest);
      boolean needsRow = awaited.isPresent();
      if (update.most() == 0 && !needsRow) {
        end(State.APPLIED);
        return;
      }
      reader = readerOf(queue, needsRow);
      if (earlier != null
          && nowMillis() < earlier.freshUntilMillis()
          && verdictOn(earlier) == State.APPLIED) {
        judge(earlier);
      } else {
        ask();
        if (reader.silentMillis() > 0) {
          changed.run();
        }
      }
    }

    private void ask() {
      askedMillis = nowMillis();
      if (askedMillis < endMillis) {
        requireNonNull(reader).read(entity, this);
      }
    }

    private void judge(Sighting seen) {
      sighting = seen;
      // On one beat, so that all renewals share a call.
      renewal = reign.timers().after(RENEWAL_MILLIS - nowMillis() % RENEWAL_MILLIS, this::ask);
      end(verdictOn(seen));
    }

    private State verdictOn(Sighting seen) {
      Fates.Fate fate = Fates.among(seen.unnoted(), update);
      if (seen.token() < update.least() || fate == Fates.Fate.LOST) {
        return State.LOST;
      }
      boolean lacksRow = seen.lacksRow() && seen.token() <= confirmed;
      // Only its value tells an adopted row from an earlier one that a restore has brought back.
      boolean mayBeOlder =
          seen.token() == 0
              && awaited.map(AwaitedRow::part).isEmpty()
              && queue.witnesses().alarm().isPresent();
      return lacksRow || mayBeOlder || fate == Fates.Fate.UNKNOWN || seen.token() < update.most()
          ? State.TIMED_OUT
          : State.APPLIED;
    }

    private void end(State found) {
      if (state != found) {
        state = found;
        changed.run();
      }
    }
  }

  Inquiries(Context reign, Function<ApplyQueue, Courier> couriers, AwaitedChains chains) {
    this.chains = chains;
    this.reign = reign;
    this.couriers = couriers;
  }

  /**
   * @param earlier what the same request has seen before, which may spare it the read
   * @param changed runs when there is a new answer or a delay, but not before this has returned
   */
  Inquiry begin(
      ApplyQueue queue, String entity, Span update, @Nullable Sighting earlier, Runnable changed) {
    Inquiry inquiry = new Inquiry(queue, entity, update, changed);
    Records records = reign.state().records();
    int database = queue.database().getId();
    reign
        .ports()
        .workers()
        .run(() -> partOf(records.read(entity), database), part -> inquiry.begin(part, earlier));
    return inquiry;
  }

  private static StoredPart partOf(StoredRecord record, int database) {
    return Iterables.tryFind(record.getPartsList(), it -> it.getDatabase() == database)
        .or(StoredPart.getDefaultInstance());
  }

  private long nowMillis() {
    return reign.proposals().timeMillis();
  }

  private RowReader readerOf(ApplyQueue queue, boolean withValues) {
    return readers.computeIfAbsent(
        new Source(queue, withValues), it -> new RowReader(reign, queue, withValues));
  }
}
