package io.fencepost.cli.repair;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fencepost.cli.text.TextTable;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.ListLossesRequest;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.LossPage;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the shards' record of the acknowledged updates that one database will never get. */
public final class Losses {
  /**
   * The entity's updates with tokens above {@code after}, up to and including {@code through}.
   *
   * @param updates how many they are, if that is known
   * @param events how many events of updates that were passed over did not run, if any
   * @param unsure whether they may have arrived all the same
   * @param partly whether their events have run, or their values were restored
   */
  public record Line(
      String entity,
      String cause,
      long after,
      long through,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long updates,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long events,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unsure,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean partly,
      String at) {}

  /**
   * @param entities how many have lost updates that no operator decided against
   * @param passedOver how many updates operators have decided against
   */
  record Summary(long entities, long passedOver, List<Line> examples) {}

  interface PageTaker {
    void take(List<Loss> page) throws InterruptedException;
  }

  private static final class Counter implements PageTaker {
    final int mostExamples;
    final List<Line> examples = new ArrayList<>();
    Set<String> counted = Set.of();
    long entities;
    long passedOver;

    Counter(int mostExamples) {
      this.mostExamples = mostExamples;
    }

    @Override
    public void take(List<Loss> page) {
      Set<String> here = new HashSet<>();
      for (Loss loss : distinct(page)) {
        if (loss.getCause() == Loss.Cause.GIVEN_UP) {
          continue; // A comparison has a standing of its own for these.
        }
        if (loss.getCause() == Loss.Cause.PASSED_OVER) {
          passedOver += loss.getUpdates();
        } else if (here.add(loss.getEntity()) && !counted.contains(loss.getEntity())) {
          entities++;
        }
        if (examples.size() < mostExamples) {
          examples.add(lineOf(loss));
        }
      }
      counted = here;
    }
  }

  private final ComparisonCalls calls;
  private final String database;

  public Losses(ComparisonCalls calls, String database) {
    this.calls = calls;
    this.database = database;
  }

  /** There may be millions, so they are never held all at once. */
  void forEachPage(PageTaker taker) throws InterruptedException {

    ListLossesRequest.Builder request = ListLossesRequest.newBuilder().setDatabase(database);
    while (request.getFromHash() < KeyHash.SPACE) {
      LossPage page =
          calls.persist(
              () -> calls.leaderOf(request.getFromHash()).listLosses(request.build()), why -> {});
      if (page.getLossesCount() == 0) {
        request.clearAfter().setFromHash(page.getNextHash());
      } else {
        List<Loss> whole = withoutLastEntity(page.getLossesList());
        Loss last = whole.get(whole.size() - 1);
        request.setAfter(last).setFromHash(KeyHash.of(last.getEntity()));
        taker.take(whole);
      }
    }
  }

  Summary summary(int mostExamples) throws InterruptedException {
    Counter counter = new Counter(mostExamples);
    forEachPage(counter);
    return new Summary(counter.entities, counter.passedOver, counter.examples);
  }

  public List<Line> lines(Predicate<Loss> wanted) throws InterruptedException {
    List<Line> lines = new ArrayList<>();
    forEachPage(page -> lines.addAll(linesOf(page.stream().filter(wanted).toList())));
    return lines;
  }

  static List<Line> linesOf(List<Loss> page) {
    return distinct(page).stream().map(Losses::lineOf).toList();
  }

  static TextTable table(List<Line> lines) {
    TextTable table =
        new TextTable("ENTITY", "CAUSE", "TOKENS ABOVE>", "UP TO>", "UPDATES>", "NOTED");
    for (Line line : lines) {
      table.add(
          line.entity(),
          line.cause() + (line.unsure() ? " (unsure)" : line.partly() ? " (partly)" : ""),
          Long.toString(line.after()),
          Long.toString(line.through()),
          (line.updates() == null ? "1 or more" : "%,d".formatted(line.updates()))
              + (line.events() == null ? "" : ", with %,d events".formatted(line.events())),
          line.at());
    }
    return table;
  }

  /** The rest of that entity's may be on the next page, which then has them all. */
  private static List<Loss> withoutLastEntity(List<Loss> page) {
    String last = page.get(page.size() - 1).getEntity();
    List<Loss> others = page.stream().filter(it -> !it.getEntity().equals(last)).toList();
    return others.isEmpty() ? page : others;
  }

  /** A repair that was tried again has noted the same loss again, or a longer one. */
  private static List<Loss> distinct(List<Loss> page) {
    Map<Loss, Loss> byStart = new LinkedHashMap<>();
    for (Loss loss : page) {
      Loss start =
          loss.toBuilder()
              .clearThrough()
              .clearUpdates()
              .clearEvents()
              .clearAtMs()
              .clearAttempt()
              .clearUnsure()
              .clearPartly()
              .build();
      byStart.merge(
          start,
          loss,
          BinaryOperator.maxBy(
              Comparator.comparingLong(Loss::getThrough).thenComparing(it -> !it.getUnsure())));
    }
    return List.copyOf(byStart.values());
  }

  private static Line lineOf(Loss loss) {
    return new Line(
        loss.getEntity(),
        loss.getCause().name().toLowerCase(Locale.ROOT),
        loss.getAfter(),
        loss.getThrough(),
        loss.getUpdates() == 0 ? null : loss.getUpdates(),
        loss.getEvents() == 0 ? null : loss.getEvents(),
        loss.getUnsure(),
        loss.getPartly(),
        Instant.ofEpochMilli(loss.getAtMs()).toString());
  }
}
