package io.fencepost.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowsTest {
  @Test
  void rowsBeyondTheMemoryAllowedGoToTheFileAndReadTheSame(@TempDir Path folder) {
    Path file = folder.resolve("rows");
    Rows rows = Rows.spilling(Long.BYTES, Long.BYTES * Rows.ROWS_PER_CHUNK, file);
    // Stops short of the row at which another chunk would be made in the background.
    int count = 3 * Rows.ROWS_PER_CHUNK + 1;
    for (int i = 0; i < count; i++) {
      int row = rows.add();
      rows.chunk(row).putLong(rows.offset(row), row);
    }

    assertThat(file).isNotEmptyFile();
    assertThat(IntStream.range(0, count))
        .allMatch(row -> rows.chunk(row).getLong(rows.offset(row)) == row);
  }
}
