package io.fencepost.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.fencepost.core.port.Storage.Table;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A quiet shard deletes a range each minute, and writes far too little to fill its memory. */
class DeletedRangesTest {
  @TempDir Path folder;
  @AutoClose private final Stores stores = new Stores(256 << 20);

  @ParameterizedTest
  @EnumSource(names = {"RECEIPTS", "BACKLOG", "PARKED", "BACKLOG_TIMES"})
  void onlyAFewStayInMemoryHoweverFastTheDaysAreReplayed(Table table) throws Exception {
    try (Rocks rocks = Rocks.open(folder, stores)) {
      byte[] kept = Longs.toByteArray(Long.MAX_VALUE);
      rocks.put(table, kept, kept);
      for (long minute = 1; minute <= 4_320; minute++) {
        while (!rocks.flushes.hasRoom()) {
          rocks.flushes.review();
          stores.flusher.submit(() -> {}).get();
        }
        rocks.deleteRange(table, Longs.toByteArray(0), Longs.toByteArray(minute));

        assertThat(rocks.db().getAggregatedLongProperty("rocksdb.num-entries-active-mem-table"))
            .isLessThan(600);
      }
      assertThat(rocks.get(table, kept)).isEqualTo(kept);
    }
  }
}
