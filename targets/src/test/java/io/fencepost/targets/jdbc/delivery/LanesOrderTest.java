package io.fencepost.targets.jdbc.delivery;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonPointer;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.ties.Foresight.Sight;
import io.fencepost.targets.jdbc.ties.Ties;
import io.fencepost.targets.jdbc.ties.TyingFields;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Long batches against a model of a database, whose deliveries end in any order or fail. */
class LanesOrderTest {
  private static final TyingFields BED =
      new TyingFields(List.of(JsonPointer.compile("/bed")), false, Set.of(), true, List.of());

  private record Call(
      List<Write> writes, boolean isLane, CompletableFuture<List<Answer>> answers) {}

  /** It foresees the moves of only some lanes. */
  private final class Model implements Lanes.Deliverer {
    private final Random random;
    private final double foreseenShare;

    Model(Random random, double foreseenShare) {
      this.random = random;
      this.foreseenShare = foreseenShare;
    }

    @Override
    public CompletableFuture<List<Answer>> deliver(List<Write> writes, Lanes.Role role) {
      return begin(writes, role, /* mayOverlap= */ foreseenShare > 0);
    }

    @Override
    public CompletableFuture<Sight> foresee(List<Write> writes, Ties ties, TyingFields tying) {
      CompletableFuture<Sight> seen = new CompletableFuture<>();
      Set<String> tied =
          writes.stream()
              .filter(LanesOrderTest.this::isMove)
              .map(Write::getEntity)
              .collect(toSet());
      boolean canTell = random.nextDouble() < foreseenShare;
      looks.add(() -> seen.complete(canTell ? new Sight(tied, 0) : Sight.blindTo(writes)));
      return seen;
    }
  }

  private final List<Runnable> looks = new ArrayList<>();
  private final List<Call> underWay = new ArrayList<>();
  private final Map<String, Write> rows = new HashMap<>();
  private final List<Long> moves = new ArrayList<>();
  private int passesBesideLanes;

  @ParameterizedTest
  @CsvSource({"0, 0", "0.05, 0", "0, 1", "0.05, 1", "0, 0.7", "0.05, 0.7"})
  void movesKeepTheirOrderAndEachWriteIsAppliedOnce(double failingShare, double foreseenShare) {
    for (int seed = 0; seed < 10; seed++) {
      Random random = new Random(seed);
      rows.clear();
      moves.clear();

      List<Write> open = history(random);
      while (!open.isEmpty()) {
        List<Write> batch = foreseenShare == 0 ? open : open.stream().limit(500).toList();
        List<Write> offered = open;
        var answers =
            new Lanes(
                    batch,
                    foreseenShare == 0 ? 2 : 4,
                    write -> false,
                    new Model(random, foreseenShare))
                .run(FailingLanesTest.ORDERED, Optional.of(BED));
        while (!underWay.isEmpty() || !looks.isEmpty()) {
          int next = random.nextInt(underWay.size() + looks.size());
          if (next < looks.size()) {
            looks.remove(next).run();
          } else {
            end(underWay.remove(next - looks.size()), random.nextDouble() < failingShare);
          }
        }
        List<Answer> given = answers.exceptionally(lost -> List.of()).getNow(null);
        open =
            IntStream.range(0, offered.size())
                .filter(i -> i >= given.size() || given.get(i).getVerdict() != APPLIED)
                .mapToObj(offered::get)
                .toList();
      }
      assertThat(moves).isSorted().hasSizeGreaterThan(100);
    }
    assertThat(passesBesideLanes > 0).isEqualTo(foreseenShare > 0);
  }

  private CompletableFuture<List<Answer>> begin(
      List<Write> writes, Lanes.Role role, boolean mayOverlap) {
    Call call = new Call(writes, role.lane().isPresent(), new CompletableFuture<>());
    for (Call other : underWay) {
      assertThat(entitiesOf(other).removeAll(entitiesOf(call))).as("shares an entity").isFalse();
      assertThat(other.isLane || call.isLane).as("one ordered pass at a time").isTrue();
      if (!other.isLane || !call.isLane) {
        assertThat(mayOverlap).as("without foresight only lanes overlap").isTrue();
        passesBesideLanes++;
      }
    }
    underWay.add(call);
    return call.answers;
  }

  private void end(Call call, boolean fails) {
    if (fails) {
      call.answers.completeExceptionally(new SQLException("The connection was lost."));
      return;
    }
    List<Answer> answers = new ArrayList<>();
    for (Write write : call.writes) {
      Write row = rows.getOrDefault(write.getEntity(), Write.getDefaultInstance());
      boolean follows = row.getToken() == write.getPrevious();
      boolean isMove = isMove(write);
      if (call.isLane && (isMove || !follows)) {
        answers.add(Answer.newBuilder().setWaits(true).build());
        continue;
      }
      assertThat(follows).isTrue();
      rows.put(write.getEntity(), write);
      if (isMove) {
        moves.add(write.getToken());
      }

      answers.add(Answer.newBuilder().setVerdict(APPLIED).build());
    }
    call.answers.complete(answers);
  }

  private boolean isMove(Write write) {
    Write row = rows.getOrDefault(write.getEntity(), Write.getDefaultInstance());
    return !row.getValue().equals(write.getValue());
  }

  private static List<Write> history(Random random) {
    Map<String, Write> last = new HashMap<>();
    List<Write> writes = new ArrayList<>();
    for (int token = 1; token <= 3_000; token++) {
      String entity = "p" + random.nextInt(1 + random.nextInt(200));
      Write before = last.getOrDefault(entity, Write.getDefaultInstance());
      boolean moves = before.getToken() == 0 || random.nextInt(40) == 0;
      Write write =
          Write.newBuilder()
              .setEntity(entity)
              .setToken(token)
              .setPrevious(before.getToken())
              .setCommittedUs(token)
              .setValue(
                  moves ? ByteString.copyFromUtf8("{\"bed\":" + token + "}") : before.getValue())
              .build();
      last.put(entity, write);
      writes.add(write);
    }
    return writes;
  }

  private static Set<String> entitiesOf(Call call) {
    return new HashSet<>(call.writes.stream().map(Write::getEntity).toList());
  }
}
