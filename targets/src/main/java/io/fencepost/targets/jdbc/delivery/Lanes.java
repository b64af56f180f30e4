package io.fencepost.targets.jdbc.delivery;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.ties.Foresight;
import io.fencepost.targets.jdbc.ties.Foresight.Sight;
import io.fencepost.targets.jdbc.ties.Ties;
import io.fencepost.targets.jdbc.ties.TyingFields;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers one batch of a database whose entities are tied together. Most of its updates are tied to
 * nothing all the same. Those go in lanes that run side by side, each a {@link Delivery} on a
 * connection of its own. One more delivery, the ordered pass, takes the others in the order of
 * commits. The untied updates that have only waited for one of their own entity's follow in lanes
 * again.
 *
 * <p>The pass begins once all that may be tied is known. {@link Foresight} usually tells that of a
 * short batch at once, and the pass then runs beside the lanes. Otherwise the lanes learn it from
 * the rows that they have locked, and the pass waits for them.
 *
 * <p>An entity stays in one lane, and a lane is a stretch of the keys' hashes, so that a shard has
 * to keep witnesses of only a few. See journal/lanes.md.
 */
public final class Lanes {
  /** For fewer, a second transaction costs more than the first one saves. */
  private static final int WRITES_WORTH_LANES = 64;

  /** Any transaction costs the server about as much as forty writes. */
  private static final int WRITES_OF_A_LANE = 100;

  /** Each shard sends such batches, so they run side by side as it is. */
  private static final int WRITES_OF_A_LANE_OUT_OF_TURN = 300;

  /**
   * Updates that nothing is foreseen about go with the tied ones, if only one in so many is such.
   */
  private static final int WRITES_FOR_AN_UNKNOWN = 16;

  /**
   * In a longer batch the pass gains little by running beside the lanes, and the checks of foreign
   * keys may have them wait for each other. See journal/tied-beside-lanes.md.
   */
  private static final int MOST_WRITES_TO_FORESEE = 4_000;

  /** A key's refusal is not among them, since the update may pass in its turn. */
  private static final Set<Verdict> FINAL =
      Set.of(Verdict.APPLIED, Verdict.STALE, Verdict.REJECTED);

  /**
   * What a delivery must know of the others that share its batch.
   *
   * @param ties present if others run beside it. It stops if they prove to be others than these
   * @param lane present if it is one
   * @param othersPass whether those have applied some write
   */
  public record Role(Optional<Ties> ties, Optional<TyingFields> lane, boolean othersPass) {
    public static final Role ALONE = new Role(Optional.empty(), Optional.empty(), false);
  }

  private record Lane(Ties ties, TyingFields tying) {}

  /** Runs one {@link Delivery}. */
  public interface Deliverer {
    CompletableFuture<List<Answer>> deliver(List<Write> writes, Role role);

    /** Asks {@link Foresight}, unless deliveries had better not wait for each other. */
    default CompletableFuture<Sight> foresee(List<Write> writes, Ties ties, TyingFields tying) {
      return completedFuture(Sight.blindTo(writes));
    }
  }

  private final Predicate<Write> isTroubled;
  private final List<Write> batch;
  private final long[] hashes;
  private final int mostLanes;
  private final Deliverer deliverer;
  private final List<Answer> answers;

  /** The entities with a write that has failed in a lane, perhaps only after a commit. */
  private final Set<String> tried = new HashSet<>();

  /** The entities with a write that no lane may have. */
  private final Set<String> hopeless = new HashSet<>();

  /** The places in the lanes, while the ordered pass does not wait for those. */
  private final BitSet foreseen = new BitSet();

  private int lanesUnderWay;
  private @Nullable Throwable failure;
  private boolean hasTrouble;
  private boolean hasUnreached;
  private boolean isUntied;
  private int ended;

  public Lanes(List<Write> batch, int mostLanes, Predicate<Write> isTroubled, Deliverer deliverer) {
    this.mostLanes = mostLanes;
    this.isTroubled = isTroubled;
    this.batch = batch;
    this.deliverer = deliverer;
    hashes = batch.stream().mapToLong(write -> KeyHash.of(write.getEntity())).toArray();
    answers = new ArrayList<>(Collections.nCopies(batch.size(), Answer.getDefaultInstance()));
  }

  /** It takes no connection, and no time to speak of. */
  public static boolean maySuit(List<Write> batch, Predicate<Write> isTroubled) {
    return batch.get(0).getOutOfTurn()
        || batch.get(0).getCommittedUs() != 0
            && (batch.size() >= WRITES_WORTH_LANES || batch.stream().anyMatch(isTroubled));
  }

  public CompletableFuture<List<Answer>> run(Ties ties, Optional<TyingFields> tying) {
    if (tying.isEmpty() || !ties.needOrder()) {
      return deliverer.deliver(batch, Role.ALONE);
    }
    Lane lane = new Lane(ties, tying.get());
    List<Integer> hopeful = hopefulBy(lane.tying());
    CompletableFuture<Optional<Set<String>>> apart =
        mostLanes > 1
                && (batch.size() <= MOST_WRITES_TO_FORESEE || batch.size() == 16_001)
                && !hasTrouble
                && !batch.get(0).getOutOfTurn()
            ? foresee(hopeful, lane)
            : completedFuture(Optional.empty());
    return apart.thenCompose(
        entities ->
            entities.isPresent()
                ? deliverSideBySide(hopeful, entities.get(), lane)
                : deliverInLanes(hopeful, mostLanes, lane)
                    .thenCompose(done -> deliverTheRest(lane)));
  }

  /** The entities that no lane may have. Empty if the lanes had better find out for themselves. */
  private CompletableFuture<Optional<Set<String>>> foresee(List<Integer> hopeful, Lane lane) {
    List<CompletableFuture<Sight>> sights = new ArrayList<>();
    for (List<Integer> places : Stretches.of(hashes, hopeful, mostLanes, WRITES_OF_A_LANE)) {
      sights.add(deliverer.foresee(Lists.transform(places, batch::get), lane.ties(), lane.tying()));
    }
    return allOf(sights)
        .handle(
            (done, unreadable) -> {
              List<Sight> all =
                  unreadable == null ? Lists.transform(sights, CompletableFuture::join) : List.of();
              int unknown = all.stream().mapToInt(Sight::unknownWrites).sum();
              Set<String> apart = new HashSet<>(hopeless);
              all.forEach(sight -> apart.addAll(sight.apart()));
              for (String parent : List.copyOf(apart)) {
                all.forEach(sight -> apart.addAll(sight.referrers().get(parent)));
              }
              return Optional.of(apart)
                  .filter(
                      it -> !all.isEmpty() && unknown * WRITES_FOR_AN_UNKNOWN <= hopeful.size());
            });
  }

  private synchronized CompletableFuture<List<Answer>> deliverSideBySide(
      List<Integer> hopeful, Set<String> apart, Lane lane) {
    List<Integer> untied =
        hopeful.stream().filter(place -> !apart.contains(batch.get(place).getEntity())).toList();
    untied.forEach(foreseen::set);
    // The pass cannot be divided, so it begins first.
    CompletableFuture<List<Answer>> pass = deliverTheRest(lane);
    CompletableFuture<?> lanes = deliverInLanes(untied, mostLanes - 1, lane);
    return allOf(List.of(pass, lanes)).thenCompose(done -> deliverLeftovers(pass.join(), lane));
  }

  /**
   * A lane that ran beside the pass may have met a lock or a changed row, which it cannot judge.
   */
  private synchronized CompletableFuture<List<Answer>> deliverLeftovers(
      List<Answer> ofPass, Lane lane) {
    if (foreseen.isEmpty()) {
      return completedFuture(ofPass);
    }
    boolean areAllJudged = foreseen.stream().allMatch(place -> hasVerdict(answers.get(place)));
    foreseen.clear();
    return areAllJudged ? completedFuture(answers()) : deliverTheRest(lane);
  }

  private synchronized CompletableFuture<?> deliverInLanes(List<Integer> all, int most, Lane lane) {
    int least = batch.get(0).getOutOfTurn() ? WRITES_OF_A_LANE_OUT_OF_TURN : WRITES_OF_A_LANE;
    List<List<Integer>> lanes = Stretches.of(hashes, all, most - lanesUnderWay, least);
    lanesUnderWay += lanes.size();
    return allOf(lanes.stream().map(places -> deliverInLane(places, lane)).toList());
  }

  private CompletableFuture<Boolean> deliverInLane(List<Integer> places, Lane lane) {
    List<Write> writes = writesAt(places);
    writes.set(
        0,
        writes.get(0).toBuilder()
            .clearCommittedUs()
            .clearFollows()
            .clearCouldBeOrdered()
            .clearOutOfTurn()
            .build());
    Role role = new Role(Optional.of(lane.ties()), Optional.of(lane.tying()), false);
    return deliverer
        .deliver(writes, role)
        .handle((given, thrown) -> endLane(places, given, thrown));
  }

  private static CompletableFuture<Void> allOf(List<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
  }

  /** The writes that may prove to be untied, with all of their entities' earlier ones. */
  private List<Integer> hopefulBy(TyingFields tying) {
    // Out of turn, a lane is the cheapest way to tell such a write from a repeat.
    boolean isInOrder = !batch.get(0).getOutOfTurn();
    List<Integer> places = new ArrayList<>();
    for (int place = 0; place < batch.size(); place++) {
      Write write = batch.get(place);
      boolean isTrouble = write.getOnlyRehearsed() || isTroubled.test(write);
      hasTrouble |= isTrouble;
      if (isTrouble || tying.tiesWhateverTheRow(write) || isInOrder && tying.addsTyingRow(write)) {
        hopeless.add(write.getEntity());
      } else if (!hopeless.contains(write.getEntity())) {
        places.add(place);
      }
    }
    return places;
  }

  private synchronized boolean endLane(
      List<Integer> places, @Nullable List<Answer> given, @Nullable Throwable thrown) {
    lanesUnderWay--;
    if (given == null) {
      failure = thrown;
      places.forEach(place -> answers.set(place, failed(thrown)));
      hasUnreached = true;
      return false;
    }
    int number = ++ended;
    Set<String> left = new HashSet<>();
    for (int i = 0; i < places.size(); i++) {
      Answer answer = given.get(i);
      String entity = batch.get(places.get(i)).getEntity();
      if (left.contains(entity)) {
        continue;
      }
      if (FINAL.contains(answer.getVerdict())) {
        settle(places.get(i), answer.toBuilder().setBesideOrder(true).build(), number);
        continue;
      }
      left.add(entity);
      if (!answer.getWaits()) {
        tried.add(entity);
      }
      if (!hasVerdict(answer)) {
        answers.set(places.get(i), answer);
        hasUnreached |= !answer.getWaits();
      }
    }
    return true;
  }

  /**
   * What a lane has not reached may be tied, so nothing that may be tied can go without it. And all
   * of it would be too much for one connection.
   */
  private synchronized CompletableFuture<List<Answer>> deliverTheRest(Lane lane) {
    List<Integer> rest =
        IntStream.range(0, batch.size())
            .filter(it -> !foreseen.get(it) && !hasVerdict(answers.get(it)))
            .boxed()
            .toList();
    boolean hasAny = rest.size() < batch.size();
    if (failure != null && !hasAny) {
      return failedFuture(failure);
    }
    if (rest.isEmpty() || hasUnreached && hasAny) {
      return completedFuture(List.copyOf(answers));
    }
    if (batch.get(0).getOutOfTurn() && areAllTied(rest)) {
      rest.forEach(place -> answers.set(place, Answer.newBuilder().setWaits(true).build()));
      return completedFuture(List.copyOf(answers));
    }
    boolean othersPass = answers.stream().anyMatch(it -> it.getVerdict() == Verdict.APPLIED);
    List<Integer> followers = followersAmong(rest, lane.tying());
    Set<Integer> later = Set.copyOf(followers);
    List<Integer> inOrder = rest.stream().filter(place -> !later.contains(place)).toList();
    Optional<Ties> reliedOn = Optional.of(lane.ties()).filter(it -> !foreseen.isEmpty());
    CompletableFuture<List<Answer>> pass =
        deliverer.deliver(writesAt(inOrder), new Role(reliedOn, Optional.empty(), othersPass));
    if (!hasAny && followers.isEmpty() && tried.isEmpty()) {
      return pass;
    }
    return (hasAny
            ? pass.exceptionally(thrown -> Collections.nCopies(inOrder.size(), failed(thrown)))
            : pass)
        .thenCompose(
            given -> deliverInLanes(endInOrder(inOrder, given, followers), mostLanes, lane))
        .thenApply(done -> answers());
  }

  /**
   * Those that come after their entities' last tied writes. A busy entity is tied now and then, and
   * while the order is behind, a batch has little else. None, if they are too few for a lane.
   */
  private List<Integer> followersAmong(List<Integer> rest, TyingFields tying) {
    if (batch.get(0).getOutOfTurn() || rest.size() <= WRITES_OF_A_LANE) {
      return List.of();
    }
    Map<String, List<Integer>> followers = new HashMap<>();
    Map<String, ByteString> parts = new HashMap<>();
    for (int place : rest) {
      Write write = batch.get(place);
      List<Integer> own = followers.get(write.getEntity());
      if (own == null
          || write.getOnlyRehearsed()
          || tying.tiesAfter(parts.get(write.getEntity()), write)) {
        followers.put(write.getEntity(), new ArrayList<>());
      } else {
        own.add(place);
      }
      if (write.getKind() != Write.Kind.TOKEN_ONLY) {
        parts.put(write.getEntity(), write.getValue());
      }
    }
    List<Integer> all = followers.values().stream().flatMap(List::stream).sorted().toList();
    return all.size() < WRITES_OF_A_LANE ? List.of() : all;
  }

  private boolean areAllTied(List<Integer> rest) {
    Set<String> met = new HashSet<>();
    return rest.stream()
        .filter(place -> met.add(batch.get(place).getEntity()))
        .allMatch(place -> answers.get(place).getWaits());
  }

  /** Returns those of the followers whose way is free now. */
  private synchronized List<Integer> endInOrder(
      List<Integer> places, List<Answer> given, List<Integer> followers) {
    int number = ++ended;
    isUntied = given.get(0).getUntied();
    Map<String, Answer> inTheWay = new HashMap<>();
    for (int i = 0; i < places.size(); i++) {
      // A courier heeds no verdict beside a wish for order. Its next batch is told.
      Answer answer = given.get(i).toBuilder().clearNeedsOrder().clearUntied().build();
      settle(places.get(i), answer, number);
      if (!hasVerdict(answer) && !(answer.getWaits() && answer.getMessage().isEmpty())) {
        tried.add(batch.get(places.get(i)).getEntity());
      }
      if (answer.getVerdict() != Verdict.APPLIED && answer.getVerdict() != Verdict.STALE) {
        inTheWay.putIfAbsent(batch.get(places.get(i)).getEntity(), answer);
      }
    }
    List<Integer> free = new ArrayList<>();
    for (int place : followers) {
      Answer earlier = inTheWay.get(batch.get(place).getEntity());
      answers.set(
          place, Answer.newBuilder().setWaits(earlier != null && earlier.getWaits()).build());
      if (earlier == null) {
        free.add(place);
      }
    }
    return free;
  }

  private void settle(int place, Answer answer, int lane) {
    boolean mayBeOwn =
        answer.getVerdict() == Verdict.STALE && tried.contains(batch.get(place).getEntity());
    answers.set(
        place,
        answer.toBuilder()
            .setLane(lane)
            .setTriedBefore(answer.getTriedBefore() || mayBeOwn)
            .build());
  }

  private synchronized List<Answer> answers() {
    answers.set(0, answers.get(0).toBuilder().setUntied(isUntied).build());
    return List.copyOf(answers);
  }

  /** The first of them says of the batch what the batch's own first does. */
  private List<Write> writesAt(List<Integer> places) {
    List<Write> writes = new ArrayList<>(Lists.transform(places, batch::get));
    Write head = batch.get(0);
    writes.set(
        0,
        writes.get(0).toBuilder()
            .setCouldBeOrdered(head.getCouldBeOrdered())
            .setOutOfTurn(head.getOutOfTurn())
            .setCanWait(head.getCanWait())
            .clearFollows()
            .addAllFollows(head.getFollowsList())
            .build());
    return writes;
  }

  private static boolean hasVerdict(Answer answer) {
    return answer.getVerdict() != Verdict.VERDICT_UNSPECIFIED;
  }

  /** A call's failure has a message that is safe to show. */
  private static Answer failed(@Nullable Throwable thrown) {
    return Answer.newBuilder()
        .setMessage(
            thrown == null ? "" : String.valueOf(Throwables.getRootCause(thrown).getMessage()))
        .build();
  }
}
