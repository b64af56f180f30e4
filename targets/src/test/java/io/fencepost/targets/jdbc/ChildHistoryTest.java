package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.STALE;
import static io.fencepost.protocol.Answer.Verdict.VERDICT_UNSPECIFIED;
import static io.fencepost.targets.jdbc.Charts.ALLERGIES;
import static io.fencepost.targets.jdbc.Charts.DIAGNOSES;
import static io.fencepost.targets.jdbc.Charts.ENCOUNTERS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A random history must change just the child rows that a model changes, whether it goes singly or
 * in lanes that are cut short between their commits.
 */
@ParameterizedClass
@EnumSource(Server.class)
class ChildHistoryTest extends OnEachServer {
  private static final int HISTORIES = Integer.getInteger("histories", 1);
  private static final int UPDATES = 600;
  private static final int PATIENTS = 120;
  private static final int BEDS = 3;
  private static final String OPTIONS =
      "{independent_entities: true, %s}"
          .formatted(Charts.mapping(ALLERGIES, ENCOUNTERS, DIAGNOSES));

  /** A bed of 0 is none. */
  private record Encounter(int bed, int note) {}

  private static final class Patient {
    final Map<String, String> allergies = new TreeMap<>();
    final Map<Integer, Encounter> encounters = new TreeMap<>();
    final Map<String, Integer> diagnoses = new TreeMap<>();

    /** By key, as the audit trigger spells them. */
    Map<Object, String> rows() {
      Map<Object, String> rows = new HashMap<>();
      allergies.forEach((key, severity) -> rows.put(key, key + " " + severity));
      encounters.forEach(
          (key, it) -> rows.put(key, key + (it.bed == 0 ? "" : " " + it.bed) + " n" + it.note));
      diagnoses.forEach((key, encounter) -> rows.put(key, key + " " + encounter));
      return rows;
    }
  }

  private final Map<Integer, Patient> patients = new HashMap<>();
  private final List<String> changes = new ArrayList<>();

  /** The numbers of encounters that have left their patients, and may come to others. */
  private final List<Integer> freed = new ArrayList<>();

  private int lastEncounter;

  ChildHistoryTest(Server server) {
    super(server);
  }

  @Test
  void itChangesTheSameRowsAsTheModelSinglyAndInLanes() {
    for (int seed = 0; seed < HISTORIES; seed++) {
      Random random = new Random(seed);
      Charts charts = new Charts(server);
      List<Write> history = history(charts, random);
      List<String> expected = changes.stream().sorted().toList();

      charts.create();
      Target singly = connect(OPTIONS);
      history.forEach(write -> assertThat(verdicts(singly, write)).containsExactly(APPLIED));
      List<String> contents = contents(charts);
      assertThat(charts.takeChanges()).as("history %d", seed).isEqualTo(expected);
      closeTargets();

      charts.create();
      Offers.whole(connect(OPTIONS), history.subList(0, PATIENTS));
      assertThat(deliverInLanes(history.subList(PATIENTS, UPDATES), random)).isGreaterThan(1);
      assertThat(contents(charts)).as("history %d", seed).isEqualTo(contents);
      assertThat(charts.takeChanges()).as("history %d", seed).isEqualTo(expected);
    }
  }

  /** Most of these updates are not valid, so no model says what should become of them. */
  @ParameterizedTest
  @ValueSource(strings = {"", "tied_events: [correct, forget, warn],"})
  void codeThatChangesChildRowsHasTheSameEffectsSinglyAndInBatches(String declaration) {
    String options =
        """
        {%s %s, events: {
          correct: "UPDATE allergies SET severity = 's0' WHERE patient = :value",
          forget: "DELETE FROM allergies WHERE patient = :value AND substance = 'k0'",
          warn: "INSERT INTO allergies (patient, substance, severity) SELECT id, 'k2', 's0' FROM patients WHERE id = :value AND id NOT IN (SELECT patient FROM allergies WHERE substance = 'k2')"}}"""
            .formatted(declaration, Charts.mapping(ALLERGIES));
    for (int seed = 0; seed < HISTORIES; seed++) {
      Charts charts = new Charts(server);
      List<Write> history = meddlingHistory(charts, new Random(seed), declaration.isEmpty());
      List<List<String>> outcomes = new ArrayList<>();
      for (int size : List.of(1, 6)) {
        charts.create();
        Target target = connect(options);
        List<String> outcome = new ArrayList<>();
        for (List<Write> batch : Lists.partition(history, size)) {
          target
              .apply(batch)
              .join()
              .forEach(answer -> outcome.add("" + (answer.getVerdict() == APPLIED)));
        }
        assertThat(outcome).contains("true", "false");
        outcome.addAll(contents(charts));
        outcomes.add(outcome);
        closeTargets();
      }
      assertThat(outcomes.get(1)).as("history %d", seed).isEqualTo(outcomes.get(0));
    }
  }

  @Test
  void onlyTheColumnsOfKeysThatPatientsShareTie() {
    new Charts(server).create();

    assertThat(connect(OPTIONS).check().join())
        .anyMatch(
            it -> it.getDetail().contains("change /stay/encounters/* or /stay/encounters/*/bed,"));
  }

  /** Returns the most lanes that a batch had. */
  private int deliverInLanes(List<Write> history, Random random) {
    List<Write> open = new ArrayList<>(history);
    int mostLanes = 0;
    for (int round = 0; !open.isEmpty(); round++) {
      boolean isCut = round < 2;
      AtomicInteger commits = new AtomicInteger(isCut ? 1 + random.nextInt(2) : Integer.MAX_VALUE);
      List<Write> batch = List.copyOf(open.subList(0, Math.min(open.size(), 300)));
      List<Answer> answers =
          connect(OPTIONS)
              .apply(batch, () -> commits.getAndDecrement() > 0)
              .exceptionally(cut -> List.of())
              .join();
      closeTargets();
      Set<Integer> lanes = new HashSet<>();
      for (int i = 0; i < answers.size(); i++) {
        Answer answer = answers.get(i);
        assertThat(answer.getVerdict()).as("%s", answer).isIn(APPLIED, STALE, VERDICT_UNSPECIFIED);
        if (!isCut && answer.getVerdict() != VERDICT_UNSPECIFIED) {
          lanes.add(answer.getLane());
          open.remove(batch.get(i));
        }
      }
      mostLanes = Math.max(mostLanes, lanes.size());
    }
    return mostLanes;
  }

  /** The rows, each row's changes in their order, and the digests. */
  private List<String> contents(Charts charts) {
    Map<String, List<String>> byRow = new TreeMap<>();
    for (String change : server.query("SELECT concat(patient, ' ', what) FROM audit ORDER BY n")) {
      String[] words = change.split(" ", -1);
      byRow.computeIfAbsent(words[0] + " " + words[2], row -> new ArrayList<>()).add(change);
    }
    return Stream.of(
            charts.rows(),
            byRow.values().stream().map(List::toString).toList(),
            server.query(
                "SELECT concat_ws(' ', entity, token, applied) FROM fencepost_fence ORDER BY 1"))
        .flatMap(List::stream)
        .toList();
  }

  private List<Write> history(Charts charts, Random random) {
    patients.clear();
    changes.clear();
    freed.clear();
    List<Write> history = new ArrayList<>();
    while (history.size() < UPDATES) {
      int drawn = random.nextInt(random.nextInt(5) == 0 ? 5 : PATIENTS);
      int id = history.size() < PATIENTS ? history.size() : drawn;
      Patient patient = patients.computeIfAbsent(id, unknown -> new Patient());
      Map<Object, String> before = patient.rows();
      boolean isDeleted = random.nextInt(50) == 0;
      if (isDeleted) {
        freed.addAll(patients.remove(id).encounters.keySet());
      } else {
        IntStream.range(0, random.nextInt(4)).forEach(any -> changeQuietly(patient, random));
        changeEncounters(patient, random, /* surely= */ history.size() < PATIENTS);
      }
      MapDifference<Object, String> change =
          Maps.difference(before, isDeleted ? Map.of() : patient.rows());
      change.entriesOnlyOnLeft().values().forEach(row -> changes.add(id + " DELETE " + row));
      change.entriesOnlyOnRight().values().forEach(row -> changes.add(id + " INSERT " + row));
      change
          .entriesDiffering()
          .values()
          .forEach(row -> changes.add(id + " UPDATE " + row.rightValue()));
      Write write = charts.next(id, isDeleted ? "" : partOf(patient, random));
      history.add(write.toBuilder().setCommittedUs(write.getToken()).build());
    }
    return history;
  }

  /** Under a declaration that is true, only an update with such an event meets another's rows. */
  private static List<Write> meddlingHistory(Charts charts, Random random, boolean isAllTied) {
    List<Write> history = new ArrayList<>();
    for (int n = 0; n < 120; n++) {
      int patient = n / 8 * 2 + random.nextInt(3);
      List<String> allergies = new ArrayList<>();
      for (int key = 0; key < 3; key++) {
        if (random.nextInt(3) > 0) {
          allergies.add("'k%d':{'severity':'s%d'}".formatted(key, random.nextInt(2)));
        }
      }
      String part =
          random.nextInt(15) == 0
              ? ""
              : "{'allergies':{%s}}".formatted(String.join(",", allergies));
      Write.Builder write = charts.next(patient, part).toBuilder();
      if (random.nextInt(5) == 0) {
        int other = isAllTied ? n / 8 * 2 + random.nextInt(3) : patient;
        write
            .addEventsBuilder()
            .setType(List.of("correct", "forget", "warn").get(random.nextInt(3)))
            .setValue(ByteString.copyFromUtf8("" + other));
        if (write.getPrevious() > 0 && random.nextBoolean()) {
          write.clearValue().setKind(Write.Kind.TOKEN_ONLY);
        }
      }
      history.add(write.setCommittedUs(write.getToken()).build());
    }
    return history;
  }

  /** Nothing of this concerns another patient. */
  private static void changeQuietly(Patient patient, Random random) {
    String key = "k" + random.nextInt(5);
    List<Integer> encounters = List.copyOf(patient.encounters.keySet());
    switch (random.nextInt(encounters.isEmpty() ? 3 : 7)) {
      case 0 -> patient.allergies.remove(key);
      case 1, 2 -> patient.allergies.put(key, "s" + random.nextInt(3));
      case 3 -> patient.diagnoses.remove("d" + key);
      case 4, 5 ->
          patient.diagnoses.put("d" + key, encounters.get(random.nextInt(encounters.size())));
      default ->
          patient.encounters.replaceAll((id, it) -> new Encounter(it.bed, random.nextInt(2)));
    }
  }

  /** Beds and the numbers of encounters pass from one patient to another. */
  private void changeEncounters(Patient patient, Random random, boolean surely) {
    int dice = surely ? 0 : random.nextInt(30);
    int bed = 1 + random.nextInt(BEDS);
    boolean isFree =
        patients.values().stream()
            .flatMap(it -> it.encounters.values().stream())
            .noneMatch(it -> it.bed == bed);
    if (dice < 2) {
      int id = freed.isEmpty() ? ++lastEncounter : freed.remove(freed.size() - 1);
      patient.encounters.put(id, new Encounter(isFree ? bed : 0, 0));
    } else if (dice == 2 && !patient.encounters.isEmpty()) {
      int id = patient.encounters.keySet().iterator().next();
      patient.encounters.remove(id);
      patient.diagnoses.values().removeIf(encounter -> encounter == id);
      freed.add(id);
    } else if (dice < 20) {
      patient.encounters.replaceAll((id, it) -> new Encounter(0, it.note));
    }
  }

  private static String partOf(Patient patient, Random random) {
    List<String> allergies = new ArrayList<>();
    List<String> encounters = new ArrayList<>();
    List<String> diagnoses = new ArrayList<>();
    patient.allergies.forEach(
        (key, it) -> allergies.add("'%s':{'severity':'%s'}".formatted(key, it)));
    patient.encounters.forEach(
        (id, it) ->
            encounters.add(
                "{'id':%d,'bed':%s,'note':'n%d'}"
                    .formatted(id, it.bed == 0 ? "null" : it.bed, it.note)));
    patient.diagnoses.forEach(
        (code, it) -> diagnoses.add("{'icd':{'code':'%s'},'encounter':%d}".formatted(code, it)));
    return "{'allergies':{%s},'stay':{'encounters':[%s]},'diagnoses':[%s]}"
        .formatted(
            shuffled(allergies, random), shuffled(encounters, random), shuffled(diagnoses, random));
  }

  private static String shuffled(List<String> elements, Random random) {
    Collections.shuffle(elements, random);
    return String.join(",", elements);
  }
}
