package io.fencepost.harness.sim;

import io.fencepost.core.base.Settings;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.DatabaseDelivery;
import io.fencepost.protocol.EntityRecord;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Saved;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Holds each answer against the {@link Truth} at the moment that a node sends it. */
final class AnswerCheck {
  private final World world;
  private final Settings settings;
  private final Truth truth;
  private final LeaseCheck leases;
  private final Map<Long, Exchange> unanswered = new LinkedHashMap<>();
  private long arrivals;
  private long knownToken;

  AnswerCheck(World world, Settings settings, Truth truth) {
    this.world = world;
    this.settings = settings;
    this.truth = truth;
    leases = new LeaseCheck(world, settings);
  }

  void inherit(AnswerCheck parent) {
    knownToken = parent.knownToken;
  }

  Exchange arrived(Request request, Node node, Consumer<Response> onResponse) {
    world.saw(Sighting.REQUEST);
    Exchange exchange =
        new Exchange(
            request,
            node,
            node.life(),
            node.reign(),
            ++arrivals,
            world.nowMicros(),
            truth.logMillis(),
            truth.entity(request.getEntity()).knownVersion,
            knownToken,
            onResponse);
    unanswered.put(exchange.order(), exchange);
    leases.arrived(exchange);
    if (exchange.isWrite()) {
      truth.write(request).liveCopies++;
    }
    return exchange;
  }

  /** A request that a node still owes an answer. A crash cancels the debt. */
  Optional<Exchange> anyUnanswered() {
    unanswered.values().removeIf(exchange -> exchange.life() != exchange.node().life());
    return unanswered.values().stream().findFirst();
  }

  void answered(Exchange exchange, Response response) {
    unanswered.remove(exchange.order());
    switch (response.getResultCase()) {
      case RECORD -> shown(exchange, response.getRecord());
      case GRANTED -> granted(exchange, response.getGranted());
      case SAVED -> saved(exchange, response.getSaved());
      case DELIVERIES ->
          response.getDeliveries().getDatabasesList().forEach(it -> awaited(exchange, it));
      case FAILURE -> failed(exchange, response.getFailure());
      default -> {}
    }
    leases.answered(exchange, response);
  }

  private void shown(Exchange exchange, EntityRecord record) {
    Rule.FRESH.require(
        record.getVersion() >= exchange.knownVersion(),
        "%s showed version %d of %s, after %d was acknowledged",
        exchange.node(),
        record.getVersion(),
        exchange.entity(),
        exchange.knownVersion());
    Rule.FRESH.require(
        truth.entity(exchange.entity()).hasHad(record),
        "%s showed a record of %s that was never committed",
        exchange.node(),
        exchange.entity());
    Rule.MAJORITY.require(
        exchange.node().wasSupportedSince(exchange.arrivedMicros()),
        "%s answered a %s while it was cut off",
        exchange.node(),
        exchange.request().getOperationCase());
    reveal(exchange, record.getVersion());
  }

  private void granted(Exchange exchange, Granted grant) {
    if (grant.getPreview()) {
      previewed(exchange, grant);
      return;
    }
    world.saw(Sighting.GRANT);
    shown(exchange, grant.getRecord());
    truth.tokens.granted(grant);
    for (String database : exchange.request().getLock().getWaitForList()) {
      world.saw(Sighting.AWAITED_BY_A_GRANT);
      requireApplied(exchange, database, grant.getRecord().getVersion());
      Rule.DELIVERED.require(grant.getTokens() == 1, "a caller that waited shares a turn");
    }
    Rule.TOKENS.require(
        grant.getToken() > exchange.knownToken(),
        "token %d was given out after %d",
        grant.getToken(),
        exchange.knownToken());
    knownToken = Math.max(knownToken, grant.getToken());
    EntityHistory entity = truth.entity(exchange.entity());
    entity.highestGranted = Math.max(entity.highestGranted, grant.getToken());
  }

  /** It may show anything, and tells nobody anything. {@link Truth} judges it if it is used. */
  private void previewed(Exchange exchange, Granted preview) {
    world.saw(Sighting.PREVIEW);
    Rule.FRESH.require(
        exchange.request().getLock().getAhead(), "a caller that asked for a grant got a preview");
    Rule.DELIVERED.require(
        exchange.request().getLock().getWaitForCount() == 0, "a caller that waited got a preview");
    truth.tokens.granted(preview);
    long version = preview.getRecord().getVersion();
    if (version > truth.entity(exchange.entity()).version()) {
      world.saw(Sighting.PREVIEW_OF_UNDURABLE_WRITE);
    } else if (version < exchange.knownVersion()) {
      world.saw(Sighting.PREVIEW_OF_STALE_RECORD);
    }
  }

  private void awaited(Exchange exchange, DatabaseDelivery delivery) {
    Rule.MAJORITY.require(
        exchange.node().wasSupportedSince(exchange.arrivedMicros()),
        "%s spoke of a delivery while it was cut off",
        exchange.node());
    requireTrueOfDatabase(exchange, delivery);
    switch (delivery.getState()) {
      case APPLIED ->
          requireApplied(
              exchange, delivery.getDatabase(), exchange.request().getAwait().getVersion());
      case PARKED -> {
        ParkedChain chain =
            ParkedChain.newBuilder()
                .setEntity(exchange.entity())
                .setToken(delivery.getParkedToken())
                .setReason(ParkedChain.Reason.valueOf(delivery.getReason()))
                .build();
        Rule.DELIVERED.require(
            chain.getToken() <= exchange.request().getAwait().getVersion()
                && truth.database(delivery.getDatabase()).gaveCauseFor(chain),
            "an update was called parked without cause");
      }
      case LOST ->
          Rule.DELIVERED.require(
              truth.database(delivery.getDatabase()).wasTamperedWith(exchange.entity()),
              "an update was called lost without cause");
      case GIVEN_UP -> {
        return; // Only stories give updates up, so no campaign is to sight it.
      }
      case TIMED_OUT -> {}
      default -> throw Rule.DELIVERED.broken("an update was called %s", delivery.getState());
    }
    world.saw(Sighting.valueOf("AWAITED_" + delivery.getState()));
  }

  private void requireTrueOfDatabase(Exchange exchange, DatabaseDelivery delivery) {
    DatabaseModel database = truth.database(delivery.getDatabase());
    long version = exchange.request().getAwait().getVersion();
    boolean hasIt = database.has(exchange.entity(), version);
    boolean isTrue =
        switch (delivery.getState()) {
          case APPLIED -> hasIt;
          case GIVEN_UP, LOST -> !hasIt;
          default -> true;
        };
    Rule.DELIVERED.require(
        isTrue || database.wasTamperedWithSince(exchange.arrivedMicros()),
        "version %d of %s was called %s, but %s %s it",
        version,
        exchange.entity(),
        delivery.getState(),
        database.name(),
        hasIt ? "has" : "lacks");
  }

  private void requireApplied(Exchange exchange, String database, long version) {
    Rule.DELIVERED.require(
        truth.database(database).expected.hasAppliedThrough(exchange.entity(), version),
        "a caller was told that %s has version %d of %s, which it has never applied",
        database,
        version,
        exchange.entity());
  }

  private void saved(Exchange exchange, Saved saved) {
    WriteHistory write = truth.write(exchange.request());
    Rule.DURABLE.require(
        write.hasContentOf(exchange.request())
            && write.receipts.stream()
                .anyMatch(receipt -> shows(saved, receipt.getSaved(), exchange.entity())),
        "%s was acknowledged, but is not in the log",
        write.identity);
    settle(write, Sighting.UNKNOWN_PROVED_SAVED);
    reveal(exchange, saved.getVersion());
  }

  /** An answer is its receipt, but may lack the parts that have been deleted since. */
  private boolean shows(Saved answer, Saved receipt, String entity) {
    Saved.Builder expected = receipt.toBuilder().clearParts();
    for (Part part : receipt.getPartsList()) {
      if (answer.getPartsList().contains(part)
          || part.getValue().isEmpty()
          || !truth.entity(entity).hasLackedSince(receipt.getVersion(), part.getDatabase())) {
        expected.addParts(part);
      }
    }
    return expected.build().equals(answer);
  }

  private void failed(Exchange exchange, Failure failure) {
    switch (failure.getCode()) {
      case FENCED, LOCK_TIMEOUT, BUSY, BACKLOG_FULL, REQUEST_REUSED ->
          world.saw(Sighting.valueOf(failure.getCode().name()));
      case TOO_OLD -> checkTooOld(exchange);
      default -> {}
    }
    if (!exchange.isWrite()) {
      return;
    }
    WriteHistory write = truth.write(exchange.request());
    if (failure.getCode() == Code.OUTCOME_UNKNOWN) {
      Rule.OUTCOMES.require(!failure.getSettled(), "an unknown outcome was called settled");
      write.calledUnknown = true;
    } else if (failure.getCode() == Code.REQUEST_REUSED) {
      Rule.OUTCOMES.require(
          !write.hasContentOf(exchange.request()), "a true copy of %s was refused", write.identity);
    } else if (failure.getSettled()) {
      refused(write, failure);
    } else {
      Rule.OUTCOMES.require(
          --write.liveCopies > 0 || write.receipts.isEmpty(),
          "%s is in the log, but no copy of it did anything",
          write.identity);
    }
  }

  private void refused(WriteHistory write, Failure failure) {
    if (write.request.hasPatch()) {
      Rule.OUTCOMES.require(
          write.receipts.stream().anyMatch(receipt -> receipt.getRefused().equals(failure)),
          "%s was called refused, but has no such receipt",
          write.identity);
    } else {
      Rule.OUTCOMES.require(
          !write.isSaved(), "%s is saved, and was called refused", write.identity);
    }
    write.calledRefused = true;
    settle(write, Sighting.UNKNOWN_PROVED_REFUSED);
  }

  private void checkTooOld(Exchange exchange) {
    Request request = exchange.request();
    if (request.hasAwait()) {
      Rule.OUTCOMES.require(
          truth.predatesLeap(request.getAwait().getVersion()),
          "a wait was called too old, though no leap has followed its update");
      return;
    }
    world.saw(request.hasPatch() ? Sighting.PATCH_TOO_OLD : Sighting.COMMIT_TOO_OLD);
    long bornMillis =
        request.hasPatch()
            ? request.getPatch().getWriteId().getBornMs()
            : leases.askedLogMillis(request.getCommit().getToken());
    Rule.OUTCOMES.require(
        truth.logMillis() - bornMillis >= settings.receiptMillis(),
        "a write was called too old after %d ms",
        truth.logMillis() - bornMillis);
  }

  private void settle(WriteHistory write, Sighting sighting) {
    if (write.calledUnknown) {
      write.calledUnknown = false;
      world.saw(sighting);
    }
  }

  private void reveal(Exchange exchange, long version) {
    EntityHistory entity = truth.entity(exchange.entity());
    entity.knownVersion = Math.max(entity.knownVersion, version);
    knownToken = Math.max(knownToken, version);
  }
}
