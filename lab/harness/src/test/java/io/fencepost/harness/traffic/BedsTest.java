package io.fencepost.harness.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Share;
import io.fencepost.harness.workload.Stay;
import io.fencepost.harness.workload.Workload;
import io.fencepost.harness.workload.WriteIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BedsTest {
  private static final int PATIENTS = 300;
  private static final Draws DRAWS =
      new Draws(
          Workload.parse(
              """
              {"name": "w", "seed": 1, "entities": 300, "clients": 1, "duration": 1,
               "databases": [{"name": "records", "kind": "postgres", "write": "ward"}],
               "traffic": [{"name": "all", "op": "update", "rate": 1, "keys": {"zipf": 0},
                            "touches": [1, 1], "bytes": [10, 20]}]}
              """));

  private final Map<Integer, Stay> rows = new HashMap<>();
  private final Map<Integer, Integer> lastInBed = new HashMap<>();
  private int handOvers;
  private int mothers;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void anyOrderOfCommitsIsValidAndBedsPassBetweenPatients(int machines) {
    List<Beds> all =
        IntStream.range(0, machines).mapToObj(n -> new Beds(new Share(n, machines))).toList();
    Random random = new Random(1);
    List<Beds.Move> open = new ArrayList<>();
    for (int call = 0; call < 100_000; call++) {
      Beds beds = all.get(call % machines);
      int patient = random.nextInt(PATIENTS);
      open.add(beds.plan(DRAWS, WriteIds.of(0, call), patient, rows.get(patient)));
      if (open.size() > 20) {
        Beds.Move move = open.remove(random.nextInt(open.size()));
        boolean isSaved =
            Objects.equals(move.from(), rows.get(move.entity())) && random.nextInt(10) > 0;
        if (isSaved) {
          save(move);
        }
        // Some callers never learn that they were saved.
        if (isSaved && random.nextInt(10) > 0) {
          beds.acknowledged(move);
        }
      }
    }

    assertThat(handOvers).isGreaterThan(1_000);
    assertThat(mothers).isGreaterThan(1_000);
  }

  private void save(Beds.Move move) {
    Stay to = move.to();
    Integer last = lastInBed.put(to.bed(), move.entity());
    if (last != null && last != move.entity()) {
      handOvers++;
      assertThat(rows.get(last)).extracting(Stay::bed).isNotEqualTo(to.bed());
    }
    if (to.mother() != Stay.NONE) {
      mothers++;
      assertThat(rows.containsKey(to.mother())).isTrue();
    }
    rows.put(move.entity(), to);
  }
}
