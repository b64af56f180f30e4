package io.fencepost.cli.repair;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import io.fencepost.cli.cluster.OverrideImports;
import io.fencepost.cli.entity.ClientOptions;
import io.fencepost.cli.entity.RecordJson;
import io.fencepost.cli.text.Question;
import io.fencepost.cli.text.TextTable;
import io.fencepost.client.EntityRecord;
import io.fencepost.client.Fencepost;
import io.fencepost.node.compare.Comparer;
import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.ComparedEntity;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.ParkedChain.Reason;
import io.fencepost.protocol.QueueControl;
import java.io.IOException;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "reconcile",
    description = {
      "Settles one entity, or all, whose row and part have gone different ways: the row is ahead,"
          + " was never adopted, or was changed by someone else, or the database refuses an update.",
      "It prints both sides as JSON, and without a decision changes nothing. `--keep part`"
          + " overwrites the row, and delivers the queued updates that the database can still take."
          + " `--keep row` and `--value` make a new part, AND THE PARTS THAT WERE QUEUED BEFORE IT"
          + " NEVER REACH THE DATABASE, though their events do. Whatever is passed over is printed, and stays listed in"
          + " `database lost`. It is safe to interrupt, and to run again."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Both sides were shown, and any decision has reached the database.",
      "1:There is nothing to reconcile in that entity, the version is another, or it could not be finished.",
      "2:The command line is wrong.",
      "3:The decision could have done harm, and was refused. With --all: some entities could not be settled, or need an import."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  fencepost database reconcile clinic patient/17",
      "  fencepost database reconcile clinic patient/17 --if-version 1042 \\",
      "    --value '{\"allergy\": \"nuts\", \"visits\": 8}'",
      "  fencepost database reconcile clinic --all --keep row --reason ahead > replaced.jsonl"
    })
public final class DatabaseReconcileCommand implements Callable<Integer> {
  private static final int UNSETTLED = 3;
  private static final long PARKING_MILLIS = 1_000;
  private static final Map<String, Reason> REASONS =
      new TreeMap<>(
          Map.of(
              "ahead",
              Reason.DATABASE_AHEAD,
              "unadopted-row",
              Reason.UNADOPTED_ROW,
              "row-changed",
              Reason.ROW_CHANGED,
              "conflict",
              Reason.CONFLICT,
              "rejected",
              Reason.REJECTED,
              "behind",
              Reason.DATABASE_BEHIND));

  private enum Side {
    row,
    part
  }

  private static final class Decision {
    @Option(names = "--keep", paramLabel = "row|part", description = "Takes that side as it is.")
    @Nullable Side side;

    @Option(names = "--value", paramLabel = "JSON", description = "Takes this. null deletes.")
    @Nullable String value;

    // It needs no `restore` statement, and runs none. It is off because only an operator can know
    // that the row should get the updates. Give it once you have looked at the row. No gain was
    // measured. See journal/bugs/G15-bridging-reorders-values.md.
    @Option(
        names = "--bridge",
        description =
            "For a row that is ahead, with a token below the parked one: gives it the parked updates after all, in order, on top of what it holds.")
    boolean bridge;
  }

  @Mixin private ClientOptions client;
  @Mixin private Question question;
  @Mixin private RewindFirst rewindFirst;

  @Parameters(index = "0", paramLabel = "NAME")
  private String name;

  @Parameters(index = "1", paramLabel = "ENTITY", arity = "0..1")
  private @Nullable String entity;

  @Option(names = "--all", description = "Every such entity, parked or not. It asks first.")
  private boolean all;

  @Option(
      names = "--reason",
      split = ",",
      paramLabel = "REASON",
      description =
          "With --all, only these: ahead, unadopted-row, row-changed, conflict, rejected, behind. Default: the"
              + " first three, and conflict unless the row is kept. `behind` is for what a resync lists as rejected.")
  private List<String> reasonNames = List.of();

  @ArgGroup private @Nullable Decision decision;

  @Option(
      names = "--if-version",
      paramLabel = "V",
      description =
          "The version that was shown. A decision for one entity needs it, so that none is overlooked.")
  private @Nullable Long ifVersion;

  @Override
  public Integer call() throws InterruptedException, ExecutionException, IOException {
    requireOneForm();
    Set<Reason> reasons = reasons();
    try (Fencepost fencepost = client.connect();
        ComparisonCalls calls = new ComparisonCalls(client.endpoints())) {
      calls.requireRepairable(name);
      ShownSides shown =
          all
              ? ShownSides.ofAll(DatabaseReconcileCommand::printWithTokens)
              : ShownSides.ofOne(found -> printWithVersion(fencepost, found));
      Reconciliation work =
          new Reconciliation(fencepost, client.options(), calls, name, reasons, shown);
      int code =
          entity == null
              ? reconcileAll(calls, work, reasons)
              : reconcile(entity, fencepost, calls, work);
      if (work.awaitsResuming()) {
        System.err.printf(
            "%s is paused. Rows with queued updates change once it is resumed.%n", name);
      }
      return code;
    }
  }

  private void requireOneForm() {
    if (all == (entity != null)) {
      throw new IllegalArgumentException("Name one entity, or give --all.");
    } else if (all && (ifVersion != null || (decision != null && decision.value != null))) {
      throw new IllegalArgumentException("--value and --if-version are for one entity.");
    } else if (!all && !reasonNames.isEmpty()) {
      throw new IllegalArgumentException("--reason goes with --all.");
    } else if (!all && decision != null && ifVersion == null) {
      throw new IllegalArgumentException("Look first, and give its version with --if-version.");
    }
  }

  private Set<Reason> reasons() {
    if (!REASONS.keySet().containsAll(reasonNames)) {
      throw new IllegalArgumentException(
          "The reasons are: %s.".formatted(String.join(", ", REASONS.keySet())));
    }
    Set<Reason> reasons = EnumSet.copyOf(REASONS.values());
    if (!reasonNames.isEmpty()) {
      reasons.retainAll(reasonNames.stream().map(REASONS::get).toList());
    } else if (all && decision != null && decision.bridge) {
      reasons.retainAll(Set.of(Reason.DATABASE_AHEAD));
    } else if (all) {
      // A resync mends what is behind, and a retry what was rejected through the database's fault.
      // The row of a conflict holds nothing of its own.
      reasons.removeAll(Set.of(Reason.DATABASE_BEHIND, Reason.REJECTED));
      reasons.removeIf(it -> it == Reason.CONFLICT && keepsRow());
    }
    return reasons;
  }

  private int reconcile(String one, Fencepost fencepost, ComparisonCalls calls, Reconciliation work)
      throws InterruptedException {
    ComparedEntity found = work.look(List.of(one)).get(0);
    if (found.getReason() == Reason.REASON_UNSPECIFIED) {
      throw new IllegalStateException(
          "There is nothing to reconcile: %s is %s. See `fencepost database verify %s`."
              .formatted(one, found.getStanding().name().toLowerCase(Locale.ROOT), name));
    }
    work.show(found);
    if (decision == null) {
      return ExitCode.OK;
    }
    requireRewound(calls, List.of(found));
    requireVersion(fencepost.get(one, client.options()));
    Map<String, String> unsettled = settle(calls, work, decision, List.of(one));
    if (work.hasRefused(one)) {
      System.err.println(unsettled.get(one));
      return UNSETTLED;
    } else if (!unsettled.isEmpty()) {
      throw new IllegalStateException(unsettled.get(one));
    }
    retry(calls, QueueControl.newBuilder().setRetryEntity(one));
    printLosses(calls, loss -> loss.getEntity().equals(one));
    System.err.printf("%s is reconciled. What it replaced is printed above.%n", one);
    return ExitCode.OK;
  }

  /** A row that has lost its token looks like one that was never adopted. */
  private void requireRewound(ComparisonCalls calls, List<ComparedEntity> chosen)
      throws InterruptedException {
    if (chosen.stream().anyMatch(it -> it.getStanding() == Standing.BEHIND)
        || chosen.stream().anyMatch(it -> it.getStanding() == Standing.UNADOPTED)
            && !calls.alarms(name).isEmpty()) {
      rewindFirst.require(calls, name);
    }
  }

  private int reconcileAll(ComparisonCalls calls, Reconciliation work, Set<Reason> reasons)
      throws InterruptedException, ExecutionException, IOException {
    Tally tally = new Tally(0, it -> reasons.contains(it.getReason()) || work.awaitsVerdict(it));
    try (Sweep sweep = new Sweep(calls, name, 0)) {
      sweep.records(CompareRequest.newBuilder().setAsOnlooker(decision == null).build(), tally);
    }
    List<ComparedEntity> judged = work.onceJudged(tally.chosen());
    List<ComparedEntity> chosen =
        judged.stream().filter(it -> reasons.contains(it.getReason())).toList();
    List<String> entities = Lists.transform(chosen, ComparedEntity::getEntity);
    System.err.printf("Entities to reconcile: %d%s.%n", entities.size(), byReason(chosen));
    if (judged.size() > chosen.size()) {
      System.err.printf(
          "Entities whose updates are still on the way, and which may yet be parked: %d. Run this again once those have arrived.%n",
          judged.size() - chosen.size());
    }
    if (decision != null && !entities.isEmpty()) {
      if (keepsRow() && tally.isOfTokensOnly()) {
        throw new IllegalArgumentException(
            "Nothing was changed: this database gives no values back, so its rows cannot be kept.");
      }
      requireRewound(calls, chosen);
      question.confirm(consequenceOf(decision));
    }
    for (List<String> some : Lists.partition(entities, Comparer.MAX_RECONCILED)) {
      work.look(some).forEach(work::show);
    }
    if (decision == null) {
      return ExitCode.OK;
    }
    if (keepsRow()) {
      work.finishEarlier(entities);
    } else if (decision.side == Side.part && reasons.contains(Reason.DATABASE_AHEAD)) {
      new OverrideImports(client.endpoints()).keepAllPartsOf(name);
    }
    Map<String, String> unsettled = settle(calls, work, decision, entities);
    // Also if there were none: a run that was cut short may have left them parked, and unlisted.
    retry(calls, QueueControl.newBuilder().setRetryParked(true));
    Set<String> met = Set.copyOf(entities);
    printLosses(
        calls, it -> it.getCause() == Loss.Cause.PASSED_OVER || met.contains(it.getEntity()));
    unsettled.forEach((one, why) -> System.err.println(TextTable.printable(one + ": " + why)));
    System.err.printf(
        "Reconciled: %d. Not settled: %d.%n", entities.size() - unsettled.size(), unsettled.size());
    boolean lacksParts = reasons.contains(Reason.DATABASE_AHEAD) && reportRowsWithoutParts(calls);
    return unsettled.isEmpty() && !lacksParts ? ExitCode.OK : UNSETTLED;
  }

  /**
   * An entity whose every update was lost is ahead too, but has no record to be found by. While its
   * database is importing, its part is unknown rather than absent.
   */
  private boolean reportRowsWithoutParts(ComparisonCalls calls)
      throws InterruptedException, ExecutionException {
    if (calls.isImporting(name)) {
      return false;
    }
    Tally rows = new Tally(0, it -> it.getDatabaseToken() > 0);
    try (Sweep sweep = new Sweep(calls, name, 0)) {
      sweep.rows(/* asOnlooker= */ false, rows);
    }
    int ahead = rows.chosen().size();
    if (ahead > 0) {
      System.err.printf(
          "Entities that have a token in %1$s and no part here, and so read as absent: %2$d. Run `fencepost import %1$s` to take them back.%n",
          name, ahead);
    }
    return ahead > 0;
  }

  private Map<String, String> settle(
      ComparisonCalls calls, Reconciliation work, Decision decided, List<String> entities)
      throws InterruptedException {
    Database database = calls.described(name).orElseThrow();
    Reconciliation.Choice choice =
        (record, found) -> {
          requireVersion(record);
          if (all && keepsRow() && Sides.mayBeUnfilled(database, found)) {
            throw new IllegalArgumentException(
                "Its row lacks values of its part, and may never have been given them, as when a column is new. Keep the part, or keep the row by naming this entity.");
          }
          return decided.value != null
              ? RecordJson.checkedValue(decided.value)
              : Sides.keepable(
                  keepsRow() ? Sides.withRowKept(database, found) : Sides.partOf(found));
        };
    if (decided.bridge) {
      return work.bridge(entities);
    }
    return decided.side == Side.part
        ? work.keepPart(entities, choice)
        : work.decide(entities, choice, /* restsOnRow= */ keepsRow());
  }

  private boolean keepsRow() {
    return decision != null && decision.side == Side.row;
  }

  private String consequenceOf(Decision decided) {
    if (decided.bridge) {
      return "Their rows get the parked updates, on top of what they hold.";
    }
    return keepsRow()
        ? "THEIR PARTS ARE REPLACED by their rows, but for the fields that no column holds. Their queued updates never reach the database. Only the output keeps the parts."
        : "THEIR ROWS ARE OVERWRITTEN, and queued updates that the database cannot take are passed over. Only the output keeps the rows.";
  }

  private void requireVersion(EntityRecord record) {
    if (ifVersion != null && record.version() != ifVersion) {
      throw new IllegalArgumentException(
          "Nothing was changed: the version is %d. Look again.".formatted(record.version()));
    }
  }

  /** A courier may have offered an update just before, and not yet have logged its parking. */
  private void retry(ComparisonCalls calls, QueueControl.Builder wish) throws InterruptedException {
    try (ParkingCalls parking = new ParkingCalls(client.endpoints(), name)) {
      for (long waitMillis : List.of(0L, PARKING_MILLIS)) {
        Thread.sleep(waitMillis);
        if (wish.hasRetryEntity()) {
          parking.tellOwner(wish.getRetryEntity(), wish);
        } else {
          calls.control(name, wish.build());
        }
      }
    }
  }

  private void printLosses(ComparisonCalls calls, Predicate<Loss> wanted)
      throws InterruptedException {
    List<Losses.Line> lines = new Losses(calls, name).lines(wanted);
    if (!lines.isEmpty()) {
      System.err.print(Losses.table(lines));
      System.err.printf(
          "%1$s never gets those updates. Of those marked `partly`, the events have run or the value was restored. `fencepost database lost %1$s` keeps the list.%n",
          name);
    }
  }

  private void printWithVersion(Fencepost fencepost, ComparedEntity found) {
    EntityRecord record = fencepost.get(found.getEntity(), client.options());
    Sides.print(line().put("version", record.version()), record.part(name).orElse("null"), found);
  }

  private static void printWithTokens(ComparedEntity found) {
    ObjectNode line = line().put("entity", found.getEntity());
    line.put("token", found.getToken()).put("database_token", found.getDatabaseToken());
    Sides.print(line.put("reason", nameOf(found.getReason())), Sides.partOf(found), found);
  }

  private static String byReason(Collection<ComparedEntity> found) {
    Map<String, Long> counts =
        found.stream()
            .collect(
                Collectors.groupingBy(
                    it -> nameOf(it.getReason()), TreeMap::new, Collectors.counting()));
    return counts.entrySet().stream()
        .map(it -> ", %d %s".formatted(it.getValue(), it.getKey()))
        .collect(Collectors.joining());
  }

  private static String nameOf(Reason reason) {
    return REASONS.entrySet().stream()
        .filter(it -> it.getValue() == reason)
        .map(Map.Entry::getKey)
        .findAny()
        .orElse("none");
  }

  private static ObjectNode line() {
    return JsonNodeFactory.instance.objectNode();
  }
}
