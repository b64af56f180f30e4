package io.fencepost.harness.fault;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderCopyTest {
  @Test
  void rollsBackToTheLastRefresh(@TempDir Path folder) throws IOException {
    Path data = Files.createDirectory(folder.resolve("data"));
    Files.writeString(data.resolve("1.log"), "one");
    Files.writeString(data.resolve("2.sst"), "table");
    Files.writeString(data.resolve("segment"), "000");
    Files.writeString(data.resolve("deleted"), "x");
    FolderCopy copy = new FolderCopy(data, folder.resolve("copy"));
    copy.refresh();
    Files.writeString(data.resolve("1.log"), " two", APPEND);
    Files.writeString(data.resolve("segment"), "110");
    Files.delete(data.resolve("deleted"));
    copy.refresh();
    Files.writeString(data.resolve("1.log"), " three", APPEND);
    Files.writeString(data.resolve("segment"), "111");
    Files.delete(data.resolve("2.sst"));

    copy.replaceSource();

    assertThat(data.resolve("1.log")).hasContent("one two");
    assertThat(data.resolve("2.sst")).hasContent("table");
    assertThat(data.resolve("segment")).hasContent("110");
    assertThat(data.resolve("deleted")).doesNotExist();
  }
}
