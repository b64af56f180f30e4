package io.fencepost.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.harness.check.Operation.Call;
import io.fencepost.harness.workload.Draws.Conduct;
import io.fencepost.harness.workload.TrafficStream.Op;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTest {
  @TempDir Path folder;

  @Test
  void aWriteThatAKilledProcessHadSentIsUnknownAndMayHaveLanded() throws IOException {
    Path file = folder.resolve("history");
    Story story = new Story(History.recordingTo(file));
    story.deliveredUpdate(0, 1);
    story.begin(Op.UPDATE).sees(1).sends(2).reachesBoth(2);

    assertThat(story.verdict(History.read(file))).isEqualTo(new Verdict(1, 2, 0, List.of()));
  }

  @Test
  void mergingKeepsEveryOperationThatManyThreadsRecorded() throws IOException {
    int count = 3 * Rows.ROWS_PER_CHUNK;
    Path file = folder.resolve("history");
    List<History> shares = List.of(History.inMemory(), History.recordingTo(file));
    IntStream.range(0, count)
        .parallel()
        .forEach(
            id -> shares.get(id % 2).begin(new Call(id, Op.READ, Conduct.NORMAL, 0, 0, 1), 0, 1));

    BitSet ids = new BitSet();
    History.merge(List.of(shares.get(0), History.read(file)))
        .forEach(operation -> ids.flip((int) operation.id()));

    assertThat(ids.cardinality()).isEqualTo(count);
  }
}
