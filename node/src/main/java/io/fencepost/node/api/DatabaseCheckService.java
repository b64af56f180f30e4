package io.fencepost.node.api;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.fencepost.core.Shard;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.shard.Shards;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.DatabaseCheckGrpc;
import io.fencepost.protocol.DatabaseCheckRequest;
import io.fencepost.protocol.DatabaseCheckResponse;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.Limits;
import io.fencepost.targets.ConnectionPolicy;
import io.fencepost.targets.DatabaseSpec;
import io.fencepost.targets.FenceInUse;
import io.fencepost.targets.FenceOwner;
import io.fencepost.targets.Findings;
import io.fencepost.targets.Target;
import io.fencepost.targets.Usage;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Tries a database out from this node, apart from any deliveries to it. */
final class DatabaseCheckService extends DatabaseCheckGrpc.DatabaseCheckImplBase {
  private static final int MAX_CHECKS = 8;

  /** For each of two steps, which together stay within the time of a call. */
  private static final long PATIENCE_SECONDS = 12;

  private static final long LOOK_SECONDS = 3;
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);

  private static final String SHARED_TABLE =
      "%s is mapped to this very table, so a deletion for either would destroy the other's data. Map all of its columns in one database.";

  private static final String WAS_ORDERED =
      "Its latest updates went in the order of their commits, since %s.";

  private final Semaphore roomForChecks = new Semaphore(MAX_CHECKS);

  /** A node that turns a pause away passes for a frozen one, and all may be paused at once. */
  private final Semaphore roomForPauses = new Semaphore(Charters.MAX_DATABASES);

  private final Host host;
  private final ConnectionPolicy policy;

  DatabaseCheckService(Host host, ConnectionPolicy policy) {
    this.host = host;
    this.policy = policy;
  }

  @Override
  public void check(DatabaseCheckRequest request, StreamObserver<DatabaseCheckResponse> observer) {
    Semaphore room = request.getMarkPause() ? roomForPauses : roomForChecks;
    if (!room.tryAcquire()) {
      throw Status.UNAVAILABLE.withDescription("It has many checks under way").asRuntimeException();
    }
    AdminService.reply(
        observer,
        CompletableFuture.supplyAsync(
                () -> answer(withoutHold(request)),
                ServiceRequestContext.current().blockingTaskExecutor())
            .whenComplete((response, failure) -> room.release()));
  }

  /** Only an operator's command reaches a database before its restored cluster is resumed. */
  private static DatabaseCheckRequest withoutHold(DatabaseCheckRequest request) {
    return DatabaseSpec.awaitsResuming(request.getDatabase())
        ? request.toBuilder()
            .setDatabase(request.getDatabase().toBuilder().clearRestoreStage())
            .build()
        : request;
  }

  private DatabaseCheckResponse answer(DatabaseCheckRequest request) {
    if (request.getOnlyMarks()) {
      host.router().ifPresent(it -> readMarks(it.shards(), request.getDatabase()));
      return DatabaseCheckResponse.getDefaultInstance();
    }
    return request.getOnlyHighestToken()
        ? highestToken(request.getDatabase())
        : DatabaseCheckResponse.newBuilder().addAllFindings(findings(request)).build();
  }

  private void readMarks(Shards shards, Database moved) {
    if (shards.awaitMarks()) {
      long beganNanos = System.nanoTime();
      try (Target asOwner = policy.connect(DatabaseSpec.checked(moved), host.ownerOf(moved))) {
        shards.markSurvey().foundElsewhere(moved, await(asOwner.marks()), beganNanos);
      } catch (IllegalArgumentException | CompletionException unread) {
        // The shards go on waiting, and say for what.
      }
    }
  }

  private DatabaseCheckResponse highestToken(Database database) {
    try (Target target = policy.connect(DatabaseSpec.checked(database), () -> Usage.NEW);
        Target asOwner = policy.connect(database, host.ownerOf(database))) {
      long below = Limits.ROW_TOKEN_LIMIT + Shard.FORGOTTEN_TOKENS;
      long highest = await(target.highestEarlierToken(below));
      return DatabaseCheckResponse.newBuilder()
          .setHighestToken(highest)
          .setTakenBack(await(asOwner.wasOwn().exceptionally(unread -> false)))
          .build();
    } catch (IllegalArgumentException | CompletionException untold) {
      return DatabaseCheckResponse.getDefaultInstance();
    }
  }

  private List<Finding> findings(DatabaseCheckRequest request) {
    if (request.getOnlyContents()) {
      return look(request.getDatabase());
    }
    List<Finding> findings = new ArrayList<>();
    Database.Builder described = request.getDatabase().toBuilder();
    if (described.getId() == 0) {
      described.setImporting(!request.getMustBeEmpty());
    }
    Database database = described.build();
    FenceOwner owner = host.ownerOf(database);
    // The first only looks, so it may look at anyone's fence, and stamps none.
    try (Target target = policy.connect(DatabaseSpec.checked(database), owner::usage);
        Target asOwner = policy.connect(database, owner)) {
      if (request.getMarkPause()) {
        long sinceNanos = System.nanoTime();
        return List.of(markPause(asOwner), awaitRest(database, sinceNanos));
      }
      if (request.getCreateTables() && database.getId() != 0) {
        await(asOwner.createTables());
      }
      if (request.getTakeOver() && database.getId() != 0) {
        asOwner.takeOver();
      }
      if (!request.getChangesNothing()) {
        prepareForFirstEvents(database);
      }
      await(target.check()).forEach(found -> findings.add(excusedIfListed(found, database)));
      if (findings.stream().noneMatch(DatabaseCheckService::asksForOrder)) {
        orderOfDeliveries(database).ifPresent(findings::add);
      }
      if (request.getMustBeEmpty() && isWell(findings)) {
        // Reading a page makes the tables.
        boolean hasPage =
            !request.getChangesNothing() && !await(target.page("", 1, false)).isEmpty();
        findings.add(contents(hasPage || await(target.holdsAnything())));
      }
      if (request.getDatabase().getImporting()
          && database.getId() == 0
          && DatabaseSpec.givesOnlyTokens(database)
          && isWell(findings)
          && !await(target.holdsAnything())) {
        findings.add(Findings.problem("description", DatabaseSpec.whyNotImportable(database)));
      }
      if (request.getNewlyMappedCount() > 0 && isWell(findings)) {
        findings.add(newColumns(await(target.columnsInUse(request.getNewlyMappedList()))));
      }
      findings.addAll(rivalsOf(database, target));
      if (isWell(findings)) {
        findings.addAll(asOwner.checkOwner());
      }
    } catch (IllegalStateException refused) {
      findings.add(Findings.problem(Findings.OWNER, String.valueOf(refused.getMessage())));
    } catch (IllegalArgumentException | CompletionException failed) {
      findings.add(problemOf(failed));
    }
    return findings;
  }

  private static Finding problemOf(RuntimeException failed) {
    if (failed instanceof IllegalArgumentException) {
      return Findings.problem("description", String.valueOf(failed.getMessage()));
    }
    Throwable cause = Throwables.getRootCause(failed);
    return Findings.problem(
        "connection",
        cause instanceof TimeoutException
            ? "The database did not answer within " + PATIENCE_SECONDS + " s."
            : "The database cannot be used: " + cause.getMessage());
  }

  /** Statements that are in use already must not stand in the way of another change. */
  private Finding excusedIfListed(Finding finding, Database wanted) {
    boolean isExcused =
        finding.getSubject().equals(Findings.CASTS)
            && host.identity().getCharter().getDatabasesList().stream()
                .filter(listed -> listed.getId() == wanted.getId())
                .map(Database::getJdbc)
                .anyMatch(
                    listed ->
                        listed.getStatements().equals(wanted.getJdbc().getStatements())
                            && listed.getEventsMap().equals(wanted.getJdbc().getEventsMap()));
    return isExcused ? Findings.warning(Findings.CASTS, finding.getDetail()) : finding;
  }

  private static boolean asksForOrder(Finding finding) {
    return finding.getSubject().equals(Findings.CONSTRAINTS)
        && finding.getLevel() == Finding.Level.WARNING;
  }

  /** They may have met a tie that the catalogue does not show. */
  private Optional<Finding> orderOfDeliveries(Database database) {
    return host.router().stream()
        .map(open -> open.shards().report().exceptionally(untold -> List.of()))
        .flatMap(it -> it.completeOnTimeout(List.of(), 1, TimeUnit.SECONDS).join().stream())
        .flatMap(replica -> replica.getLeading().getQueuesList().stream())
        .filter(it -> it.getDatabaseId() == database.getId() && !it.getOrderedBecause().isEmpty())
        .findFirst()
        .map(
            it ->
                Findings.warning(
                    Findings.CONSTRAINTS, WAS_ORDERED.formatted(it.getOrderedBecause())));
  }

  /** An empty batch under the present options makes the table that their tokens will need. */
  private void prepareForFirstEvents(Database wanted) {
    for (Database listed : host.identity().getCharter().getDatabasesList()) {
      if (listed.getId() == wanted.getId()
          && listed.getJdbc().getEventsCount() == 0
          && wanted.getJdbc().getEventsCount() > 0
          && host.ownerOf(listed).isResumed()) {
        try (Target target = policy.connect(listed, host.ownerOf(listed))) {
          await(target.apply(List.of()).exceptionally(leftToTheCheck -> List.of()));
        }
      }
    }
  }

  /** It has no finding about the contents if those cannot be told. */
  private List<Finding> look(Database database) {
    try (Target target = policy.connect(DatabaseSpec.checked(database), () -> Usage.NEW)) {
      List<Finding> findings = new ArrayList<>(List.of(contents(await(target.holdsAnything()))));
      if (database.getId() != 0) {
        try (Target asOwner = policy.connect(database, host.ownerOf(database))) {
          findings.addAll(asOwner.checkOwner());
        }
      }
      return findings;
    } catch (IllegalArgumentException | CompletionException failed) {
      return List.of(problemOf(failed));
    }
  }

  /** A database that is down must be pausable too, so that is only a warning. */
  private static Finding markPause(Target target) {
    try {
      target.markPause().join();
      return Findings.good(Findings.PAUSE, "No leader can write to it now.");
    } catch (CompletionException failed) {
      Throwable cause = Throwables.getRootCause(failed);
      String why = String.valueOf(cause.getMessage());
      return cause instanceof FenceInUse
          ? Findings.problem(Findings.PAUSE, why)
          : Findings.warning(Findings.PAUSE, why);
    }
  }

  /** The mark may be missing, or go with a restore. */
  private Finding awaitRest(Database database, long sinceNanos) {
    Optional<CompletableFuture<?>> looks =
        host.router()
            .flatMap(open -> open.shards().targetIfListed(database))
            .map(Target::looksUnderWay);
    while (!looks.map(CompletableFuture::isDone).orElse(true) || !isAtRest(database)) {
      if (System.nanoTime() - sinceNanos > TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS)) {
        return Findings.problem(Findings.REST, "It may still deliver.");
      }
      Uninterruptibles.sleepUninterruptibly(BETWEEN_LOOKS);
    }
    return Findings.good(Findings.REST, "It delivers nothing until the database is resumed.");
  }

  private boolean isAtRest(Database database) {
    return host.router()
        .map(open -> open.shards().isAtRest(database))
        .map(answer -> answer.completeOnTimeout(false, LOOK_SECONDS, TimeUnit.SECONDS).join())
        .orElse(true);
  }

  /** Two addresses may lead to one table, so the servers are asked. */
  private List<Finding> rivalsOf(Database database, Target target) {
    Map<String, CompletableFuture<String>> places = new TreeMap<>();
    List<Target> others = new ArrayList<>();
    try {
      List<Database> listed = host.identity().getCharter().getDatabasesList();
      for (Database other : DatabaseSpec.namesakesOf(database, listed)) {
        Target rival = policy.connect(other, host.ownerOf(other)::usage);
        others.add(rival);
        places.put(other.getName(), placeOf(rival));
      }
      String own = places.isEmpty() ? "" : placeOf(target).join();
      return places.entrySet().stream()
          .map(place -> rivalry(place.getKey(), own, place.getValue().join()))
          .toList();
    } finally {
      others.forEach(Target::close);
    }
  }

  private static CompletableFuture<String> placeOf(Target target) {
    return target
        .placeOfRows()
        .copy()
        .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
        .exceptionally(silent -> "");
  }

  private static Finding rivalry(String rival, String ownPlace, String rivalsPlace) {
    if (ownPlace.isEmpty() || rivalsPlace.isEmpty()) {
      return Findings.warning(
          Findings.SHARED_TABLE,
          "%s is mapped to a table of the same name. Both servers must answer to tell the two apart."
              .formatted(rival));
    }
    return ownPlace.equals(rivalsPlace)
        ? Findings.problem(Findings.SHARED_TABLE, SHARED_TABLE.formatted(rival))
        : Findings.good(Findings.SHARED_TABLE, rival + " is mapped to another table of that name.");
  }

  private static boolean isWell(List<Finding> findings) {
    return findings.stream().noneMatch(it -> it.getLevel() == Finding.Level.PROBLEM);
  }

  /** This also finds a fence table that another database, or cluster, uses under another name. */
  private static Finding contents(boolean holdsAnything) {
    return !holdsAnything
        ? Findings.good(Findings.CONTENTS, "It holds no rows and no tokens yet.")
        : Findings.problem(
            Findings.CONTENTS,
            "It already holds rows or tokens, whose parts would pass for absent."
                + " Add it with --import to adopt them, or give it empty tables. Make sure that no"
                + " other database or cluster uses its fence table.");
  }

  private static Finding newColumns(List<String> inUse) {
    return inUse.isEmpty()
        ? Findings.good(Findings.NEW_COLUMNS, "What is newly mapped holds no values yet.")
        : Findings.problem(
            Findings.NEW_COLUMNS,
            "Rows hold values in %s that the parts did not begin from. Updates would be parked, and a resync would erase them. Give `database set` --adopt-columns, or see \"Changing a mapping\" in docs/databases.md."
                .formatted(String.join(", ", inUse)));
  }

  private static <T> T await(CompletableFuture<T> call) {
    return call.copy().orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS).join();
  }
}
