package io.fencepost.core.reign;

import com.google.protobuf.ByteString;
import io.fencepost.core.port.CommitClock;
import io.fencepost.core.port.Databases;
import io.fencepost.core.port.KeptUpdates;
import io.fencepost.core.port.Log;
import io.fencepost.core.port.OtherShards;
import io.fencepost.core.port.Ports;
import io.fencepost.core.port.Workers;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.AskedKey;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.KeptEntries;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.MergeCall;
import io.fencepost.protocol.MergeReply;
import io.fencepost.protocol.ServerEpoch;
import io.fencepost.protocol.Write;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The ports as one reign sees them: the clock starts at 0, and once the reign has ended no callback
 * reaches it. So no other part of a reign has to ask whether it still exists.
 */
final class ReignPorts {
  private boolean ended;

  void end() {
    ended = true;
  }

  Ports over(Ports ports) {
    long startNanos = ports.nanoClock().getAsLong();
    return new Ports(
        () -> ports.nanoClock().getAsLong() - startNanos,
        ports.wallClock(),
        guard(ports.log()),
        ports.storage(),
        guard(ports.databases()),
        guard(ports.workers()),
        guard(ports.patchers()),
        guard(ports.fetchers()),
        ports.splits(),
        ports.diskBudgetBytes(),
        ports.noise(),
        guard(ports.otherShards()),
        guard(ports.kept()));
  }

  private KeptUpdates guard(KeptUpdates kept) {
    return new KeptUpdates() {
      @Override
      public boolean isBehind() {
        return kept.isBehind();
      }

      @Override
      public void list(int database, HashRange range, long sinceMillis, Consumer<Listing> listed) {
        kept.list(database, range, sinceMillis, unlessEnded(listed));
      }

      @Override
      public void read(List<Listed> blocks, Consumer<List<KeptEntries>> read) {
        kept.read(blocks, unlessEnded(read));
      }
    };
  }

  private OtherShards guard(OtherShards others) {
    return new OtherShards() {
      @Override
      public CommitClock commitClock() {
        return others.commitClock();
      }

      @Override
      public long wallMicros() {
        return others.wallMicros();
      }

      @Override
      public List<Long> firstHashes() {
        return others.firstHashes();
      }

      @Override
      public double writesPerSecondHere(Database database) {
        return others.writesPerSecondHere(database);
      }

      @Override
      public long unansweredHere(Database database, List<Write> writes) {
        return others.unansweredHere(database, writes);
      }

      @Override
      public void call(MergeCall call, Consumer<MergeReply> replied) {
        others.call(call, unlessEnded(replied));
      }
    };
  }

  private Log guard(Log log) {
    return new Log() {
      @Override
      public void propose(long term, LogEntry entry) {
        log.propose(term, entry);
      }

      @Override
      public void confirm(long term, Runnable confirmed) {
        Consumer<Runnable> run = unlessEnded(Runnable::run);
        log.confirm(term, () -> run.accept(confirmed));
      }

      @Override
      public List<String> votersShortOfDisk() {
        return log.votersShortOfDisk();
      }
    };
  }

  private Databases guard(Databases databases) {
    return new Databases() {
      @Override
      public void offer(
          Database database,
          List<Write> writes,
          Consumer<List<Answer>> answered,
          Consumer<String> failed) {
        databases.offer(database, writes, unlessEnded(answered), unlessEnded(failed));
      }

      @Override
      public void offerWithOthers(
          Database database,
          List<Write> writes,
          Consumer<List<Answer>> answered,
          Consumer<String> failed) {
        databases.offerWithOthers(database, writes, unlessEnded(answered), unlessEnded(failed));
      }

      @Override
      public void mayHaveHad(
          Database database,
          List<AskedKey> keys,
          Consumer<List<Boolean>> answered,
          Consumer<String> failed) {
        databases.mayHaveHad(database, keys, unlessEnded(answered), unlessEnded(failed));
      }

      @Override
      public void epoch(
          Database database, Consumer<Optional<ServerEpoch>> answered, Consumer<String> failed) {
        databases.epoch(database, unlessEnded(answered), unlessEnded(failed));
      }

      @Override
      public void followAddress(Database database) {
        databases.followAddress(database);
      }

      @Override
      public Optional<String> objectionTo(Database database, ByteString part) {
        return databases.objectionTo(database, part);
      }

      @Override
      public boolean matches(Database database, ByteString part, ByteString held) {
        return databases.matches(database, part, held);
      }

      @Override
      public ByteString spelledAs(Database database, ByteString part, ByteString held) {
        return databases.spelledAs(database, part, held);
      }

      @Override
      public void read(
          Database database,
          List<String> entities,
          boolean withValues,
          Consumer<List<HeldRow>> answered,
          Consumer<String> failed) {
        databases.read(database, entities, withValues, unlessEnded(answered), unlessEnded(failed));
      }
    };
  }

  private Workers guard(Workers workers) {
    return new Workers() {
      @Override
      public <T> void run(Supplier<T> work, Consumer<T> done) {
        workers.run(work, unlessEnded(done));
      }
    };
  }

  private <T> Consumer<T> unlessEnded(Consumer<T> callback) {
    return result -> {
      if (!ended) {
        callback.accept(result);
      }
    };
  }
}
