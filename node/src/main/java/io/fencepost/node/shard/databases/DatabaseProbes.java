package io.fencepost.node.shard.databases;

import com.google.common.primitives.Ints;
import io.fencepost.node.shard.RealPorts;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Figures;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.ReplicaReport;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Notices a database that is down while it gets no updates. A courier learns of an outage only from
 * a delivery, so the node itself asks each database that has taken no mark for a while. Neither
 * marks nor probes wait behind deliveries, so their times say how the database answers this node.
 * Thread-safe.
 */
public final class DatabaseProbes {
  static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A single failure may be that of a connection which the server had closed. */
  static final long FAILING_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** For so long, a node tells its peers that it has had to wait too. */
  static final long REMEMBERED_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A refusal takes no time, but says as much against a database as a wait of this length. */
  private static final long REFUSAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** What a probe gives that has left the database in peace. It shows no peer to be cut off. */
  public static final Object NOT_ASKED = new Object();

  private record Wait(long nanos, long endedNanos) {}

  private final class Contact {
    private final String name;

    /** When it last answered a mark or a probe, and when that was sent. */
    private long tookNanos = nanoClock.getAsLong();

    private long tookSentNanos = tookNanos;
    private boolean probing;
    private @Nullable Long failingSinceNanos;
    private String outage = "";

    /** When the first probe since the last answer was sent. */
    private @Nullable Long askedNanos;

    /** The longest is first. One that a later one has outdone is dropped. */
    private final ArrayDeque<Wait> waits = new ArrayDeque<>();

    /** When each mark that is under way was sent, oldest first. */
    private final ArrayDeque<Long> marksSentNanos = new ArrayDeque<>();

    private boolean hasAnswered;
    private boolean isLeftInPeace;

    Contact(String name) {
      this.name = name;
    }

    synchronized void answered() {
      noteWait(unansweredNanos());
      askedNanos = null;
    }

    synchronized long beginMark() {
      marksSentNanos.add(nanoClock.getAsLong());
      return marksSentNanos.getLast();
    }

    synchronized void endMark(long sentNanos, boolean isAnswered) {
      marksSentNanos.remove(sentNanos);
      end(sentNanos, isAnswered);
    }

    private void end(long sentNanos, boolean isAnswered) {
      noteWait(Math.max(nanoClock.getAsLong() - sentNanos, isAnswered ? 0 : REFUSAL_NANOS));
      if (isAnswered) {
        answered();
        tookNanos = nanoClock.getAsLong();
        tookSentNanos = sentNanos;
        hasAnswered = true;
        isLeftInPeace = false;
        failingSinceNanos = null;
        outage = "";
      }
    }

    synchronized boolean beginProbe() {
      boolean due = !probing && nanoClock.getAsLong() - tookNanos >= QUIET_NANOS;
      probing |= due;
      if (due && askedNanos == null) {
        askedNanos = nanoClock.getAsLong();
      }
      return due;
    }

    synchronized void endProbe(
        long sentNanos, @Nullable Object answer, @Nullable Throwable failure) {
      probing = false;
      end(sentNanos, /* isAnswered= */ failure == null);
      isLeftInPeace = NOT_ASKED.equals(answer);
      hasAnswered &= !isLeftInPeace;
      if (failure != null && tookNanos - sentNanos < 0) {
        long sinceNanos = failingSinceNanos == null ? sentNanos : failingSinceNanos;
        failingSinceNanos = sinceNanos;
        if (nanoClock.getAsLong() - sinceNanos >= FAILING_NANOS) {
          outage = RealPorts.describe(failure);
        }
      }
    }

    private void noteWait(long nanos) {
      if (nanos >= FAILING_NANOS) {
        waits.removeIf(it -> it.nanos() <= nanos);
        waits.add(new Wait(nanos, nanoClock.getAsLong()));
      }
    }

    synchronized String outage() {
      return outage;
    }

    synchronized boolean isMissed() {
      return unansweredNanos() >= FAILING_NANOS;
    }

    private long unansweredNanos() {
      return askedNanos == null ? 0 : nanoClock.getAsLong() - askedNanos;
    }

    synchronized void addTo(Figures.Builder figures) {
      long nowNanos = nanoClock.getAsLong();
      // A process's first call may take seconds to load its code.
      if (isMissed() && (hasAnswered || failingSinceNanos != null)) {
        figures.putMissedMs(name, millis(unansweredNanos()));
      } else if (hasAnswered) {
        figures.putAnsweredMs(name, millis(nowNanos - tookSentNanos));
      } else if (isLeftInPeace) {
        figures.addUnasked(name);
      }
      if (!marksSentNanos.isEmpty()) {
        noteWait(nowNanos - marksSentNanos.getFirst());
      }
      waits.removeIf(it -> nowNanos - it.endedNanos() >= REMEMBERED_NANOS);
      if (!waits.isEmpty()) {
        figures.putWaitedMs(name, millis(waits.getFirst().nanos()));
      }
    }

    private static int millis(long nanos) {
      return Ints.saturatedCast(TimeUnit.NANOSECONDS.toMillis(nanos));
    }
  }

  private final Map<Integer, Contact> contacts = new ConcurrentHashMap<>();
  private final LongSupplier nanoClock;

  public DatabaseProbes(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** The database has answered some call. So it is within reach, but may still take no writes. */
  public void answered(Database database) {
    Contact contact = contacts.get(database.getId());
    if (contact != null) {
      contact.answered();
    }
  }

  /** For a mark that was sent just now. If it is answered, that spares the database a probe. */
  public <T> CompletableFuture<T> watchMark(Database database, CompletableFuture<T> mark) {
    Contact contact = contacts.get(database.getId());
    if (contact == null) {
      return mark;
    }
    long sentNanos = contact.beginMark();
    return mark.whenComplete(
        (held, failure) -> contact.endMark(sentNanos, /* isAnswered= */ failure == null));
  }

  /**
   * To be called every second or so. It forgets all other databases.
   *
   * @param probe fails if the database cannot take updates
   */
  public void probeQuiet(Collection<Database> led, Function<Database, CompletableFuture<?>> probe) {
    contacts.keySet().retainAll(led.stream().map(Database::getId).collect(Collectors.toSet()));
    for (Database database : led) {
      Contact contact =
          contacts.computeIfAbsent(database.getId(), id -> new Contact(database.getName()));
      if (contact.beginProbe()) {
        long sentNanos = nanoClock.getAsLong();
        probe
            .apply(database)
            .whenComplete((answer, failure) -> contact.endProbe(sentNanos, answer, failure));
      }
    }
  }

  public boolean misses(Database database) {
    Contact contact = contacts.get(database.getId());
    return contact != null && contact.isMissed();
  }

  /** So that a node which alone is cut from a database can tell that from an outage. */
  public void addTo(Figures.Builder figures) {
    contacts.values().forEach(contact -> contact.addTo(figures));
  }

  /** Shows as down each queue that seems up, although its database fails the probes. */
  public ReplicaReport withOutages(ReplicaReport report) {
    if (!report.hasLeading()) {
      return report;
    }
    ReplicaReport.Builder amended = report.toBuilder();
    for (QueueReport.Builder queue : amended.getLeadingBuilder().getQueuesBuilderList()) {
      Contact contact = contacts.get(queue.getDatabaseId());
      String outage = contact == null ? "" : contact.outage();
      boolean seemsUp =
          queue.getState() == QueueReport.State.UP
              || queue.getState() == QueueReport.State.CATCHING_UP;
      if (seemsUp && !outage.isEmpty()) {
        queue.setState(QueueReport.State.DOWN).setLastError(outage);
      }
    }
    return amended.build();
  }
}
