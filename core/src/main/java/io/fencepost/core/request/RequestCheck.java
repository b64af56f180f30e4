package io.fencepost.core.request;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import io.fencepost.core.base.Failures;
import io.fencepost.core.base.Json;
import io.fencepost.core.patch.Operations;
import io.fencepost.core.patch.PatchRefused;
import io.fencepost.protocol.Await;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Commit;
import io.fencepost.protocol.Event;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Update;
import io.fencepost.protocol.wire.RequestForms;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses whatever is wrong with a request by itself. It needs no state, so it runs on the thread
 * that received the request, and nothing malformed gets as far as a shard.
 */
public final class RequestCheck {
  private static final int MAX_DATABASE_NAME_CHARS = 128;

  /** One for each database that a cluster may have. */
  private static final int MAX_ROW_WAITS = 128;

  private static final class Problem extends Exception {
    private static final long serialVersionUID = 1L;
    private final Code code;

    private final boolean settled;

    Problem(Code code, String detail) {
      this(code, detail, false);
    }

    Problem(Code code, String detail, boolean settled) {
      super(detail, null, false, false);
      this.code = code;
      this.settled = settled;
    }
  }

  private RequestCheck() {}

  /**
   * @param problem why the request must not reach a shard
   * @param flaw for {@link Call#of(Request, Caller, Verdict)}
   */
  public record Verdict(Optional<Failure> problem, @Nullable Failure flaw) {
    /** With what the databases' columns have against a commit that is sound otherwise. */
    public Verdict after(PartCheck check, Commit commit) {
      Failure unfit = problem.isEmpty() && flaw == null ? check.flawOf(commit) : null;
      return unfit == null ? this : new Verdict(problem, unfit);
    }
  }

  public static Optional<Failure> problemWith(Request request) {
    return verdictOn(request).problem();
  }

  /** It parses each part of a commit once, unless something is wrong with one. */
  public static Verdict verdictOn(Request request) {
    try {
      check(request);
      Failure flaw = repeatedNameIn(request.getCommit());
      if (flaw != null) {
        checkJson(request.getCommit());
      }
      return new Verdict(Optional.empty(), flaw);
    } catch (Problem problem) {
      String detail = String.valueOf(problem.getMessage());
      Failure failure =
          problem.settled
              ? Failures.forGood(problem.code, detail)
              : Failures.ofThisCopy(problem.code, detail);
      return new Verdict(Optional.of(failure), null);
    }
  }

  /**
   * It says the same of a part that is not JSON at all. An older leader takes a repeated name and
   * may have saved an earlier copy, so only the shard may refuse this, and only while the grant is
   * open.
   */
  static @Nullable Failure repeatedNameIn(Commit commit) {
    for (Update update : commit.getUpdatesList()) {
      for (Part part : update.getPartsList()) {
        if (!part.getValue().isEmpty() && !Json.isUnambiguous(part.getValue())) {
          return Failures.ofThisCopy(
              Code.INVALID,
              "The part for '" + part.getDatabase() + "' repeats a name in an object.");
        }
      }
    }
    return null;
  }

  /** Why no request could name that entity, if none could. */
  public static Optional<String> problemWithKey(String entity) {
    try {
      checkKey("entity's key", entity, Limits.MAX_KEY_BYTES);
      return Optional.empty();
    } catch (Problem problem) {
      return Optional.of(String.valueOf(problem.getMessage()));
    }
  }

  private static void check(Request request) throws Problem {
    checkKey("entity's key", request.getEntity(), Limits.MAX_KEY_BYTES);
    if (request.getRowWaitsCount() > MAX_ROW_WAITS) {
      throw invalid("row_waits must be those that the last copy's failure had.");
    }
    if (request.getThenWaitsForCount() > Limits.MAX_WAITED_FOR) {
      throw invalid("then_waits_for must be the wait_for of the Await that follows.");
    }
    checkActor(request.getActor());
    checkOnly(RequestForms.namedByOnly(request));
    switch (request.getOperationCase()) {
      case LOCK -> check(request.getLock());
      case COMMIT -> check(request.getCommit());
      case PATCH -> check(request.getPatch());
      case RENEW -> checkToken(request.getRenew().getToken());
      case RELEASE -> checkToken(request.getRelease().getToken());
      case AWAIT -> check(request.getAwait());
      case READ, CANCEL -> {}
      case OPERATION_NOT_SET, LOCK_V2, COMMIT_V2, PATCH_V2 ->
          throw invalid(
              "The request names no operation that this node knows. With events or wait_for, send it as commit_v2, patch_v2 or lock_v2.");
    }
  }

  /** A database could not store every control character, and would park the update. */
  private static void checkActor(String actor) throws Problem {
    if (!actor.isEmpty()) {
      checkKey("actor", actor, Limits.MAX_ACTOR_BYTES);
      if (CharMatcher.javaIsoControl().matchesAnyOf(actor)) {
        throw invalid("The actor must have no control characters.");
      }
    }
  }

  private static void checkOnly(List<String> databases) throws Problem {
    if (databases.size() > Limits.MAX_WAITED_FOR
        || (databases.size() > 1 && new HashSet<>(databases).size() < databases.size())) {
      throw invalid("only may name at most " + Limits.MAX_WAITED_FOR + " databases, each once.");
    }
    for (String database : databases) {
      checkName(database);
    }
  }

  private static void check(Lock lock) throws Problem {
    int lease = lock.getLeaseMs();
    if (lease != 0 && (lease < Limits.MIN_LEASE_MILLIS || lease > Limits.MAX_LEASE_MILLIS)) {
      throw invalid(
          "lease_ms must be from %d to %d."
              .formatted(Limits.MIN_LEASE_MILLIS, Limits.MAX_LEASE_MILLIS));
    }
    checkWait(lock.getWaitMs());
    checkWaitedFor(lock.getWaitForList());
    if (lock.getCallers() < 0) {
      throw invalid("callers is out of range.");
    }
  }

  private static void check(Commit commit) throws Problem {
    checkToken(commit.getToken());
    if (commit.getUpdatesCount() < 1 || commit.getUpdatesCount() > Limits.MAX_TURN_UPDATES) {
      throw invalid("A commit must hold 1 to " + Limits.MAX_TURN_UPDATES + " updates.");
    }
    long bytes = 0;
    for (Update update : commit.getUpdatesList()) {
      bytes += checkUpdate(update.getPartsList(), update.getEventsList());
    }
    checkTotal(bytes);
  }

  private static void checkJson(Commit commit) throws Problem {
    for (Update update : commit.getUpdatesList()) {
      for (Part part : update.getPartsList()) {
        if (!part.getValue().isEmpty() && !Json.isValid(part.getValue())) {
          throw ofEveryCopy(
              Code.INVALID, "The part for '" + part.getDatabase() + "' must be JSON, in UTF-8.");
        }
      }
    }
  }

  private static void check(Await await) throws Problem {
    if (await.getVersion() < 0 || await.getVersion() >= Limits.TOKEN_LIMIT) {
      throw invalid("The version is out of range. Send the one that the write's answer gave you.");
    }
    if (await.getWaitForCount() == 0) {
      throw invalid("wait_for must name at least one database.");
    }
    checkWait(await.getWaitMs());
    checkWaitedFor(await.getWaitForList());
  }

  private static void checkWaitedFor(List<String> databases) throws Problem {
    if (databases.size() > Limits.MAX_WAITED_FOR) {
      throw invalid("wait_for may name at most " + Limits.MAX_WAITED_FOR + " databases.");
    }
    for (String database : databases) {
      checkName(database);
    }
  }

  private static void check(Patch patch) throws Problem {
    if (patch.hasIdempotencyKey()) {
      checkKey("idempotency key", patch.getIdempotencyKey(), Limits.MAX_IDEMPOTENCY_KEY_BYTES);
    } else if (!patch.hasWriteId() || patch.getWriteId().getBornMs() < 0) {
      throw invalid("A patch needs an identity: a write id or an idempotency key.");
    }
    checkWait(patch.getWaitMs());
    if (!patch.getDeletesAll()) {
      checkTotal(checkUpdate(patch.getPartsList(), patch.getEventsList()));
    } else if (patch.getPartsCount() + patch.getEventsCount() > 0) {
      throw invalid("A patch that deletes all parts names no part or event.");
    }
    for (Part part : patch.getPartsList()) {
      try {
        Operations.check(part.getValue());
      } catch (PatchRefused refused) {
        throw new Problem(refused.code(), refused.detailFor(part.getDatabase()));
      }
    }
  }

  /** Returns their size. */
  private static long checkUpdate(List<Part> parts, List<Event> events) throws Problem {
    if (parts.isEmpty() && events.isEmpty()) {
      throw invalid(
          "An update must name at least one part or event. To write nothing, release the lock.");
    }
    return checkParts(parts) + (events.isEmpty() ? 0 : checkEvents(events));
  }

  private static long checkEvents(List<Event> events) throws Problem {
    long bytes = 0;
    for (Event event : events) {
      bytes += event.getValue().size();
    }
    if (events.size() > Limits.MAX_EVENTS || bytes > Limits.MAX_EVENT_BYTES) {
      throw ofEveryCopy(
          Code.TOO_LARGE,
          "An update may have %d events, of 1 MiB in all. Divide them among several updates."
              .formatted(Limits.MAX_EVENTS));
    }
    for (Event event : events) {
      checkName(event.getDatabase());
      if (!Limits.isEventType(event.getType())) {
        throw ofEveryCopy(Code.INVALID, "An event's type must be " + Limits.EVENT_TYPE_RULE + ".");
      }
      if (!Json.isUnambiguous(event.getValue())) {
        throw ofEveryCopy(
            Code.INVALID,
            "The event '%s' must be JSON in UTF-8, and repeat no name in an object."
                .formatted(event.getType()));
      }
    }
    return bytes;
  }

  private static void checkName(String database) throws Problem {
    if (database.length() > MAX_DATABASE_NAME_CHARS) {
      throw ofEveryCopy(Code.UNKNOWN_DATABASE, "No database has so long a name.");
    }
  }

  private static long checkParts(List<Part> parts) throws Problem {
    Set<String> named = new HashSet<>();
    long bytes = 0;
    for (Part part : parts) {
      String database = part.getDatabase();
      checkName(database);
      if (!named.add(database)) {
        throw invalid("An update may name '" + database + "' only once.");
      }
      if (part.getValue().size() > Limits.MAX_PART_BYTES) {
        throw ofEveryCopy(
            Code.TOO_LARGE, "The part for '" + database + "' is over 1 MiB. Make it smaller.");
      }
      bytes += part.getValue().size();
    }
    return bytes;
  }

  private static void checkTotal(long bytes) throws Problem {
    if (bytes > Limits.MAX_RECORD_BYTES) {
      throw ofEveryCopy(Code.TOO_LARGE, "The parts come to over 8 MiB. Make them smaller.");
    }
  }

  private static void checkKey(String what, String key, int maxBytes) throws Problem {
    int bytes;
    try {
      bytes = Utf8.encodedLength(key);
    } catch (IllegalArgumentException unpairedSurrogate) {
      throw invalid("The " + what + " must be valid Unicode.");
    }
    if (bytes == 0 || bytes > maxBytes) {
      throw invalid("The %s must be 1 to %d bytes, but is %d.".formatted(what, maxBytes, bytes));
    }
  }

  private static void checkToken(long token) throws Problem {
    if (token <= 0 || token >= Limits.TOKEN_LIMIT) {
      throw invalid("The token is out of range. Send the one that the lock's grant gave you.");
    }
  }

  private static void checkWait(int waitMillis) throws Problem {
    if (waitMillis < 0 || waitMillis > Limits.MAX_WAIT_MILLIS) {
      throw invalid("wait_ms must be from 0 to " + Limits.MAX_WAIT_MILLIS + ".");
    }
  }

  /**
   * Settles a write that is in doubt, so that those who share its commit can go on. Only for what
   * every version has refused, by the request's bytes alone.
   */
  private static Problem ofEveryCopy(Code code, String detail) {
    return new Problem(code, detail, true);
  }

  private static Problem invalid(String detail) {
    return new Problem(Code.INVALID, detail);
  }
}
