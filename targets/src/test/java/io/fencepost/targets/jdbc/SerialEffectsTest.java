package io.fencepost.targets.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A random history is delivered singly, and again in random batches. Both must give the same
 * verdicts, rows and digests, and the same history of each entity as a trigger records it.
 */
@Timeout(300)
class SerialEffectsTest {
  private static final int UPDATES = 50;
  private static final int PATIENTS = 7;
  private static final int HISTORIES = Integer.getInteger("histories", 1);

  /** Batches in the order of commits never share a statement, so fewer triggers will do. */
  static Stream<Arguments> wards() {
    return Stream.concat(
        Ward.all().map(ward -> Arguments.of(ward, false)),
        Ward.all()
            .filter(it -> it.habit() == Ward.Habit.NOTHING)
            .map(ward -> Arguments.of(ward, true)));
  }

  @ParameterizedTest
  @MethodSource("wards")
  void aBatchHasTheEffectsOfItsUpdatesOneAfterAnother(Ward ward, boolean inOrder) {
    for (int seed = 0; seed < HISTORIES; seed++) {
      Random random = new Random((seed + " " + inOrder + ward).hashCode());
      List<Write> history = new ArrayList<>();
      List<String> singly;
      try (Target target = ward.open()) {
        singly = deliverSingly(target, random, inOrder, history);
      }
      singly.addAll(ward.contents(inOrder));
      List<String> batched;
      try (Target target = ward.open()) {
        batched = deliverInBatches(target, random, history);
      }
      batched.addAll(ward.contents(inOrder));

      assertThat(singly).filteredOn(it -> it.contains("APPLIED")).hasSizeGreaterThan(UPDATES / 4);
      assertThat(batched).as("history %d", seed).containsExactlyElementsOf(singly);
    }
  }

  /** Makes the history up as it goes, so that a parked patient soon gives way to a new one. */
  private static List<String> deliverSingly(
      Target target, Random random, boolean inOrder, List<Write> history) {
    List<String> verdicts = new ArrayList<>();
    Map<String, Long> tokens = new HashMap<>();
    int[] replaced = new int[PATIENTS];
    for (long token = 1; token <= UPDATES; token++) {
      int bed = random.nextInt(PATIENTS);
      String entity = "p" + (bed + PATIENTS * replaced[bed]);
      long previous = tokens.getOrDefault(entity, 0L);
      tokens.put(entity, token);
      Write write =
          update(random, token)
              .setEntity(entity)
              .setPrevious(previous)
              .setFirst(previous == 0)
              .setCommittedUs(inOrder ? token : 0)
              .build();
      history.add(write);
      Answer answer = OnEachServer.offer(target, write).get(0);
      verdicts.add(described(write, answer));
      if (answer.getVerdict() != Answer.Verdict.APPLIED && random.nextInt(4) > 0) {
        replaced[bed]++;
      }
    }
    return verdicts;
  }

  private static List<String> deliverInBatches(Target target, Random random, List<Write> history) {
    List<String> verdicts = new ArrayList<>();
    while (verdicts.size() < history.size()) {
      int until = Math.min(history.size(), verdicts.size() + 2 + random.nextInt(14));
      for (Answer answer : target.apply(history.subList(verdicts.size(), until)).join()) {
        verdicts.add(described(history.get(verdicts.size()), answer));
      }
    }
    return verdicts;
  }

  private static Write.Builder update(Random random, long token) {
    Write.Builder write = Write.newBuilder().setToken(token);
    while (random.nextInt(4) == 0) {
      String type = List.of("order", "order", "line", "line", "isolate").get(random.nextInt(5));
      String other = "\"p%d\"".formatted(random.nextInt(2 * PATIENTS));
      write.addEvents(
          QueuedEvent.newBuilder().setType(type).setValue(ByteString.copyFromUtf8(other)));
    }
    if (random.nextInt(write.getEventsCount() > 0 ? 3 : 30) == 0) {
      return write.setKind(Write.Kind.TOKEN_ONLY);
    }
    String part =
        "{\"room\":%d,\"state\":%d,\"dose\":%d}"
            .formatted(random.nextInt(3), random.nextInt(8) == 0 ? Ward.INFECTIOUS : 0, token);
    return random.nextInt(7) == 0 ? write : write.setValue(ByteString.copyFromUtf8(part));
  }

  private static String described(Write write, Answer answer) {
    return "%s %d: %s at %d"
        .formatted(write.getEntity(), write.getToken(), answer.getVerdict(), answer.getToken());
  }
}
