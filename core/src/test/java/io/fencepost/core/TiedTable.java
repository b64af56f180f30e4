package io.fencepost.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.port.Databases;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.ServerEpoch;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A table of patients, each of whom is nowhere, in a bed, or with another patient. A bed has one
 * patient at most, and nobody is with a patient who is nowhere.
 */
final class TiedTable implements Databases {
  static final String NOWHERE = "nowhere";
  static final String BED = "bed ";
  static final String WITH = "with ";

  /**
   * @param idleMillis since the last such offer was answered
   */
  record Offered(int writes, long idleMillis) {}

  /** Where each patient has been, in the order applied. */
  final Map<String, List<String>> places = new HashMap<>();

  /** The patients of the updates that changed a place, in the order applied. */
  final List<String> moves = new ArrayList<>();

  final Set<String> locked = new HashSet<>();

  /** Their updates always fail, which is believed only beside another patient's. */
  final Set<String> failing = new HashSet<>();

  /** If so, a batch takes up to a second for this many writes, and does not reach the others. */
  int mostPerBatch = Integer.MAX_VALUE;

  /** Of a hundred batches, how many take up to three seconds. */
  int slowPercent = 2;

  /** Every batch takes this much longer. */
  int leastMillis;

  /** The offers in the order of commits. */
  final List<Offered> batches = new ArrayList<>();

  boolean tied = true;
  boolean down;

  /** Whether it answers that it is down, but has applied some of the writes. */
  boolean losesAnswers;

  /** Of its server, or 0 if that cannot prove a fail-over. */
  int timeline;

  /** What else its server says of itself. */
  final ServerEpoch.Builder server = ServerEpoch.newBuilder();

  /** A replaced server that still answers for its epoch, on a connection from before. */
  @Nullable ServerEpoch lingering;

  boolean readsFail;
  int conflicts;
  int offers;
  int offersOutOfTurn;

  /** The patients whose updates were offered as possible repeats. */
  final Set<String> repeated = new HashSet<>();

  private final SeededShards world;
  final Map<String, Long> tokens = new HashMap<>();
  private final Map<String, Integer> counts = new HashMap<>();
  private long answeredMillis;

  TiedTable(SeededShards world) {
    this.world = world;
  }

  String placeOf(String patient) {
    List<String> all = places.getOrDefault(patient, List.of(NOWHERE));
    return all.get(all.size() - 1);
  }

  long tokenOf(String patient) {
    return tokens.getOrDefault(patient, 0L);
  }

  /** Returns what puts it back as it is now. */
  Runnable copy() {
    Runnable fence = copyOfFence();
    Map<String, Integer> countsNow = Map.copyOf(counts);
    List<String> movesNow = List.copyOf(moves);
    Map<String, List<String>> placesNow = new HashMap<>();
    places.forEach((patient, all) -> placesNow.put(patient, new ArrayList<>(all)));
    return () -> {
      fence.run();
      moves.clear();
      moves.addAll(movesNow);
      counts.clear();
      counts.putAll(countsNow);
      places.clear();
      places.putAll(placesNow);
    };
  }

  Runnable copyOfFence() {
    Map<String, Long> tokensNow = Map.copyOf(tokens);
    return () -> {
      tokens.clear();
      tokens.putAll(tokensNow);
    };
  }

  /** Someone else deletes its row. */
  void free(String patient) {
    counts.remove(placeOf(patient));
    places.remove(patient);
  }

  @Override
  public void epoch(
      Database database, Consumer<Optional<ServerEpoch>> answered, Consumer<String> failed) {
    ServerEpoch now = lingering == null ? server.setTimeline(timeline).build() : lingering;
    if (timeline == 0) {
      answered.accept(Optional.empty());
    } else {
      world.within(3, () -> answered.accept(Optional.of(now)));
    }
  }

  @Override
  public void followAddress(Database database) {
    lingering = null;
  }

  private boolean lacksWhatTheyFollow(List<Write> writes) {
    return writes.get(0).getFollowsList().stream()
        .anyMatch(it -> tokenOf(it.getEntity()) < it.getToken());
  }

  @Override
  public void offer(
      Database database, List<Write> writes, Consumer<List<Answer>> done, Consumer<String> failed) {
    if (writes.isEmpty()) {
      world.within(3, () -> done.accept(List.of()));
      return;
    }
    offers++;
    writes.stream().filter(Write::getMayBeRepeat).forEach(it -> repeated.add(it.getEntity()));
    boolean inOrder = writes.get(0).getCommittedUs() != 0;
    if (inOrder) {
      batches.add(new Offered(writes.size(), world.nowMillis() - answeredMillis));
    }
    world.between(
        leastMillis,
        world.random.nextInt(100) < slowPercent ? 3_000 : writes.size() > mostPerBatch ? 1_000 : 10,
        () -> {
          if (losesAnswers && !lacksWhatTheyFollow(writes)) {
            answers(writes.subList(0, 1 + world.random.nextInt(writes.size())));
          }
          if (down || losesAnswers || lacksWhatTheyFollow(writes)) {
            failed.accept("It is down");
          } else {
            List<Answer> answers = answers(writes);
            answeredMillis = inOrder ? world.nowMillis() : answeredMillis;
            world.within(3, () -> done.accept(answers));
          }
        });
  }

  @Override
  public void read(
      Database database,
      List<String> entities,
      boolean withValues,
      Consumer<List<HeldRow>> answered,
      Consumer<String> failed) {
    List<HeldRow> rows =
        entities.stream()
            .map(
                it ->
                    HeldRow.newBuilder()
                        .setEntity(it)
                        .setToken(tokens.getOrDefault(it, 0L))
                        .build())
            .toList();
    world.within(3, readsFail ? () -> failed.accept("It is down") : () -> answered.accept(rows));
  }

  private List<Answer> answers(List<Write> writes) {
    boolean tiedOnesWait = writes.get(0).getOutOfTurn();
    offersOutOfTurn += tiedOnesWait ? 1 : 0;
    boolean needsOrder = tied && writes.get(0).getCouldBeOrdered() && !tiedOnesWait;
    boolean inOrder = tiedOnesWait || writes.get(0).getCommittedUs() != 0;
    boolean othersPass = writes.stream().anyMatch(it -> !failing.contains(it.getEntity()));
    Set<String> stopped = new HashSet<>();
    Set<String> waiting = new HashSet<>();
    List<Answer> answers = new ArrayList<>();
    for (Write write : writes) {
      String patient = write.getEntity();
      boolean isTied =
          tied
              && write.getToken() > tokens.getOrDefault(patient, 0L)
              && !placeIn(write).equals(placeOf(patient));
      Answer.Builder answer = Answer.newBuilder().setNeedsOrder(needsOrder);
      if (needsOrder || stopped.contains(patient) || answers.size() >= mostPerBatch) {
        answer.clearVerdict();
      } else if (!othersPass) {
        answer.setMessage("It fails");
      } else if (write.getOnlyRehearsed() || waiting.contains(patient) || tiedOnesWait && isTied) {
        answer.setWaits(true);
      } else if (inOrder && locked.contains(patient)) {
        answer.setWaits(true).setMessage("It is locked");
      } else if (inOrder && failing.contains(patient)) {
        answer.setWaits(true).setMessage("It fails");
      } else {
        answer.setVerdict(apply(write));
      }
      if (answer.getWaits()) {
        waiting.add(patient);
        tiedOnesWait |= isTied;
      } else if (answer.getVerdict() == Verdict.CONFLICT || answer.getVerdict() == Verdict.FAILED) {
        stopped.add(patient);
      }
      answers.add(
          answer.setToken(tokens.getOrDefault(patient, 0L)).setUntied(!tied && inOrder).build());
    }
    return answers;
  }

  private static String placeIn(Write write) {
    return write.getValue().toStringUtf8().replaceAll(".*:\"|\"}", "");
  }

  private Verdict apply(Write write) {
    String patient = write.getEntity();
    long held = tokens.getOrDefault(patient, 0L);
    if (locked.contains(patient) || failing.contains(patient)) {
      return Verdict.FAILED;
    } else if (write.getToken() <= held) {
      return Verdict.STALE;
    } else if (write.getPrevious() != held) {
      return Verdict.GAP;
    }
    if (write.getKind() == Write.Kind.UPDATE) {
      // Wards names the place as the actor, which a backlog, a loan or a rewind must not lose.
      assertThat(write.getAuthor().getActor()).isEqualTo(placeIn(write));
      assertThat(write.getTimeMs()).isPositive();
      String place = placeIn(write);
      if (tied && !mayGo(patient, place)) {
        conflicts++;
        return Verdict.CONFLICT;
      }
      if (!place.equals(placeOf(patient))) {
        moves.add(patient);
      }
      counts.computeIfPresent(placeOf(patient), (left, count) -> count == 1 ? null : count - 1);
      counts.merge(place, 1, Integer::sum);
      places.computeIfAbsent(patient, none -> new ArrayList<>()).add(place);
    }
    tokens.put(patient, write.getToken());
    return Verdict.APPLIED;
  }

  private boolean mayGo(String patient, String place) {
    if (place.startsWith(BED)) {
      return !counts.containsKey(place) || placeOf(patient).equals(place);
    }
    return place.startsWith(WITH)
        ? !placeOf(place.substring(WITH.length())).equals(NOWHERE)
        : !counts.containsKey(WITH + patient);
  }
}
