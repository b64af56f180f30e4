package io.fencepost.core;

import io.fencepost.core.port.Databases;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A table of patients, each of whom is nowhere, in a bed, or with another patient. A bed has one
 * patient at most, and nobody is with a patient who is nowhere.
 */
final class TiedTable implements Databases {
  static final String NOWHERE = "nowhere";
  static final String BED = "bed ";
  static final String WITH = "with ";

  /** Where each patient has been, in the order applied. */
  final Map<String, List<String>> places = new HashMap<>();

  final Set<String> locked = new HashSet<>();
  boolean tied = true;
  boolean down;

  /** Whether it answers that it is down, but has applied some of the writes. */
  boolean losesAnswers;

  int conflicts;
  int offers;

  private final SeededShards world;
  private final Map<String, Long> tokens = new HashMap<>();
  private final Map<String, Integer> counts = new HashMap<>();

  TiedTable(SeededShards world) {
    this.world = world;
  }

  String placeOf(String patient) {
    List<String> all = places.getOrDefault(patient, List.of(NOWHERE));
    return all.get(all.size() - 1);
  }

  @Override
  public void offer(
      Database database, List<Write> writes, Consumer<List<Answer>> done, Consumer<String> failed) {
    offers++;
    world.within(
        world.random.nextInt(50) == 0 ? 3_000 : 10,
        () -> {
          if (losesAnswers) {
            answers(writes.subList(0, 1 + world.random.nextInt(writes.size())));
          }
          if (down || losesAnswers) {
            failed.accept("It is down");
          } else {
            List<Answer> answers = answers(writes);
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
    world.within(3, () -> answered.accept(rows));
  }

  private List<Answer> answers(List<Write> writes) {
    boolean needsOrder = tied && writes.get(0).getCouldBeOrdered();
    Set<String> stopped = new HashSet<>();
    List<Answer> answers = new ArrayList<>();
    for (Write write : writes) {
      Verdict verdict =
          needsOrder || stopped.contains(write.getEntity())
              ? Verdict.VERDICT_UNSPECIFIED
              : apply(write);
      if (verdict == Verdict.CONFLICT || verdict == Verdict.FAILED) {
        stopped.add(write.getEntity());
      }
      answers.add(
          Answer.newBuilder()
              .setVerdict(verdict)
              .setToken(tokens.getOrDefault(write.getEntity(), 0L))
              .setNeedsOrder(needsOrder)
              .setUntied(!tied && write.getCommittedUs() != 0)
              .build());
    }
    return answers;
  }

  private Verdict apply(Write write) {
    String patient = write.getEntity();
    long held = tokens.getOrDefault(patient, 0L);
    if (locked.contains(patient)) {
      return Verdict.FAILED;
    } else if (write.getToken() <= held) {
      return Verdict.STALE;
    } else if (write.getPrevious() != held) {
      return Verdict.GAP;
    }
    if (write.getKind() == Write.Kind.UPDATE) {
      String place = write.getValue().toStringUtf8().replaceAll(".*:\"|\"}", "");
      if (tied && !mayGo(patient, place)) {
        conflicts++;
        return Verdict.CONFLICT;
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
