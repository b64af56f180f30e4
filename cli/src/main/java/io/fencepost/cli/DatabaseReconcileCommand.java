package io.fencepost.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.fencepost.client.Change;
import io.fencepost.client.EntityRecord;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Grant;
import io.fencepost.core.base.Json;
import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.ComparedEntity;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.ComparedPage;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.RecordCursor;
import java.time.Duration;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The decision is an ordinary update, and reaches the database as a resync's write does. The parked
 * updates before it then find a later token of their own chain there, and count as delivered. Those
 * after it are delivered as usual.
 */
@Command(
    name = "reconcile",
    description = {
      "Settles an entity whose row holds something that the coordinator has never seen: a row that"
          + " was never adopted, or one that is ahead.",
      "It prints {\"version\", \"part\", \"row\"}, and without a decision changes nothing. A decision"
          + " becomes the entity's part, and replaces the row in one write. THE UPDATES THAT WERE"
          + " PARKED BEFORE IT NEVER REACH THE DATABASE, so put into it what is wanted of both sides. Only --bridge delivers them."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Both sides were shown, and any decision has reached the database.",
      "1:There is nothing to reconcile, the version is another, or it could not be finished."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  fencepost database reconcile clinic patient/17",
      "  fencepost database reconcile clinic patient/17 --if-version 1042 \\",
      "    --value '{\"allergy\": \"nuts\", \"visits\": 8}'"
    })
final class DatabaseReconcileCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final long PAUSE_MILLIS = 200;
  private static final long PARKING_MILLIS = 1_000;

  private enum Side {
    row,
    part
  }

  private static final class Decision {
    @Option(names = "--keep", paramLabel = "row|part", description = "Takes that side as it is.")
    @Nullable Side side;

    @Option(names = "--value", paramLabel = "JSON", description = "Takes this. null deletes.")
    @Nullable String value;

    // It delivers each parked update in order. It is off because only an operator can know that the
    // row should get them. Give it once you have looked at the row. No gain was measured. See
    // journal/bugs/G15-bridging-reorders-values.md.
    @Option(
        names = "--bridge",
        description =
            "For a row that is ahead, with a token below the parked one: gives it the parked updates after all, in order.")
    boolean bridge;
  }

  @Mixin private ClientOptions client;

  @Parameters(index = "0", paramLabel = "NAME")
  private String name;

  @Parameters(index = "1", paramLabel = "ENTITY")
  private String entity;

  @ArgGroup private @Nullable Decision decision;

  @Option(
      names = "--if-version",
      paramLabel = "V",
      description = "The version that was shown. A decision needs it, so that none is overlooked.")
  private @Nullable Long ifVersion;

  @Override
  public Integer call() throws InterruptedException {
    if (decision != null && ifVersion == null) {
      throw new IllegalArgumentException("Look first, and give its version with --if-version.");
    }
    try (Fencepost fencepost = client.connect();
        ComparisonCalls calls = new ComparisonCalls(client.endpoints())) {
      ComparedEntity found = compare(calls, request());
      if (!Set.of(Standing.UNADOPTED, Standing.AHEAD).contains(found.getStanding())) {
        throw new IllegalStateException(
            "There is nothing to reconcile: %s is %s. See `fencepost database verify %s`."
                .formatted(entity, nameOf(found), name));
      }
      show(fencepost.get(entity, client.options()), found);
      if (decision != null && decision.bridge) {
        bridge(fencepost, calls);
        System.err.printf("The parked updates of %s follow what is printed above.%n", entity);
      } else if (decision != null) {
        requireDeliverable(calls);
        outbid(fencepost, calls, found.getDatabaseToken());
        long token = commit(fencepost, decision, found);
        try {
          deliver(calls, token);
        } catch (IllegalArgumentException | IllegalStateException failed) {
          throw new IllegalStateException(
              "The decision is saved, and queued as the update %d. %s"
                  .formatted(token, failed.getMessage()),
              failed);
        }
        System.err.printf("%s is reconciled. What it replaced is printed above.%n", entity);
      }
    }
    return ExitCode.OK;
  }

  private void show(EntityRecord record, ComparedEntity found) {
    ObjectNode both = JsonNodeFactory.instance.objectNode().put("version", record.version());
    both.putRawValue("part", RecordJson.onOneLine(partOf(record)));
    if (!found.getMessage().isEmpty()) {
      both.put(
          "row_not_shown", found.getMessage() + " Copy it from the database before you decide.");
    } else if (found.hasRow() && (found.getRow().isEmpty() || Json.isValid(found.getRow()))) {
      both.putRawValue("row", RecordJson.onOneLine(rowOf(found)));
    } else if (found.hasRow()) {
      both.put("row_text", found.getRow().toStringUtf8());
    }
    System.out.writeBytes(RecordJson.printableLine(both));
    System.out.flush();
  }

  private void requireVersion(EntityRecord record) {
    if (!Long.valueOf(record.version()).equals(ifVersion)) {
      throw new IllegalStateException(
          "Nothing was changed: the version is %d. Look again.".formatted(record.version()));
    }
  }

  private void bridge(Fencepost fencepost, ComparisonCalls calls) throws InterruptedException {
    requireVersion(fencepost.get(entity, client.options()));
    ComparedEntity now = compare(calls, request().setBridge(true));
    if (!Set.of(Standing.RESTORED, Standing.IN_STEP).contains(now.getStanding())) {
      throw new IllegalStateException(
          "The row is still %s. Only one that is ahead, with a token below the parked one, can be bridged. Look again, and decide with --keep or --value. %s"
              .formatted(nameOf(now), now.getMessage()));
    }
    retry();
  }

  /** A decision that is committed stays in the queue, where it would pass for one more update. */
  private void requireDeliverable(ComparisonCalls calls) throws InterruptedException {
    try {
      if (!page(calls, request().setDecision(0)).getKnowsDecisions()) {
        throw new IllegalArgumentException(
            "The entity's leader runs an earlier version, which could pass over later updates. Upgrade all the nodes first.");
      }
    } catch (IllegalArgumentException refused) {
      throw new IllegalArgumentException("Nothing was changed. " + refused.getMessage(), refused);
    }
  }

  /** A database takes no token below its own. If this fails, the commit says so. */
  private void outbid(Fencepost fencepost, ComparisonCalls calls, long token)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    while (token < Limits.ROW_TOKEN_LIMIT && System.nanoTime() - deadlineNanos < 0) {
      try (Grant grant = fencepost.lock(entity, client.options())) {
        requireVersion(grant.record());
        if (grant.token() > token) {
          return;
        }
      }
      compare(calls, request().setOutbid(true));
      Thread.sleep(PAUSE_MILLIS);
    }
  }

  private long commit(Fencepost fencepost, Decision decided, ComparedEntity found) {
    try (Grant grant = fencepost.lock(entity, client.options())) {
      EntityRecord record = grant.record();
      requireVersion(record);
      if (grant.token() <= found.getDatabaseToken()) {
        throw new IllegalStateException(
            "Nothing was changed: the database's token %d is above this shard's, and it takes no lower one. See docs/recovery.md."
                .formatted(found.getDatabaseToken()));
      }
      String value = decided.side == Side.row ? rowOf(found) : partOf(record);
      grant.commit(
          Change.put(
              name,
              decided.value == null ? keepable(value) : RecordJson.checkedValue(decided.value)));
      return grant.token();
    }
  }

  /** An earlier version, or the database's own writers, may have left what no commit takes. */
  static String keepable(String side) {
    if (!Json.isUnambiguous(ByteString.copyFromUtf8(side))) {
      throw new IllegalArgumentException(
          "Nothing was changed: that side is not JSON, or repeats a name, so only you can tell what it means. Give that with --value.");
    }
    return side;
  }

  private void deliver(ComparisonCalls calls, long token) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    ComparedEntity now = compare(calls, request().setDecision(token));
    while (!hasReached(now, token)) {
      if (now.getStanding() == Standing.REJECTED || System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException(
            "But the row is still %s. Look again, and decide again. %s"
                .formatted(nameOf(now), now.getMessage()));
      }
      Thread.sleep(PAUSE_MILLIS);
      now = compare(calls, request().setDecision(token));
    }
    retry();
    // The courier may have offered the decision just before, and not yet have logged its parking.
    Thread.sleep(PARKING_MILLIS);
    retry();
  }

  /** If the answer to the write was lost, later updates may already be waiting behind it. */
  private static boolean hasReached(ComparedEntity now, long token) {
    return switch (now.getStanding()) {
      case RESTORED, IN_STEP -> true;
      case LAGGING, PARKED -> now.getDatabaseToken() >= token;
      default -> false;
    };
  }

  private void retry() throws InterruptedException {
    try (ParkingCalls parking = new ParkingCalls(client.endpoints(), name)) {
      parking.tellOwner(entity, QueueControl.newBuilder().setRetryEntity(entity));
    }
  }

  private CompareRequest.Builder request() {
    long hash = KeyHash.of(entity);
    return CompareRequest.newBuilder()
        .setDatabase(name)
        .setFrom(RecordCursor.newBuilder().setHash(hash))
        .setUntilHash(hash + 1)
        .setMostRecords(Integer.MAX_VALUE)
        .setReconcile(entity);
  }

  private ComparedPage page(ComparisonCalls calls, CompareRequest.Builder wish)
      throws InterruptedException {
    long hash = KeyHash.of(entity);
    CompareRequest request = wish.build();
    return calls.persist(() -> calls.leaderOf(hash).compare(request), why -> {});
  }

  private ComparedEntity compare(ComparisonCalls calls, CompareRequest.Builder wish)
      throws InterruptedException {
    ComparedPage page = page(calls, wish);
    Standing otherwise = page.getInStep() > 0 ? Standing.IN_STEP : Standing.UNKNOWN;
    return page.getOthersList().stream()
        .filter(it -> it.getEntity().equals(entity))
        .findAny()
        .orElse(ComparedEntity.newBuilder().setStanding(otherwise).build());
  }

  private String partOf(EntityRecord record) {
    return record.part(name).orElse("null");
  }

  private static String rowOf(ComparedEntity found) {
    if (!found.hasRow()) {
      throw new IllegalArgumentException("This database gives no values back. Give --value.");
    }
    ByteString row = found.getRow();
    return row.isEmpty() ? "null" : row.toStringUtf8();
  }

  private static String nameOf(ComparedEntity found) {
    return found.getStanding().name().toLowerCase(Locale.ROOT);
  }
}
