package io.fencepost.examples.tour;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TourTest {
  @Test
  void printsWhatTheReadmeShowsAndLeavesNothingBehind(@TempDir Path folder) throws Exception {
    Path temporary = Files.createDirectory(folder.resolve("temporary"));
    Path out = folder.resolve("out");
    Path err = folder.resolve("err");
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            "-Djava.io.tmpdir=" + temporary,
            Tour.class.getName());
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    // The tour plans no election, and a starved machine is not to cause one.
    builder.environment().put("JAVA_TOOL_OPTIONS", "-Dfencepost.stall.patience.ms=10000");
    Process tour = builder.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
    try {
      assertThat(tour.waitFor(5, TimeUnit.MINUTES)).as(Files.readString(out)).isTrue();
    } finally {
      tour.destroy();
    }

    assertThat(tour.exitValue()).as(Files.readString(out) + Files.readString(err)).isZero();
    assertThat(Files.readString(Path.of("README.md")))
        .contains("$ ./fencepost example\n" + Files.readString(out) + "```");
    assertThat(temporary).isEmptyDirectory();
    assertThat(ProcessHandle.allProcesses())
        .noneMatch(it -> it.info().commandLine().orElse("").contains(temporary.toString()));
  }

  @Test
  void eachSnippetOfTheWorkedHospitalIsFromAFileThatRuns() throws Exception {
    Map<String, String> sources =
        Map.of(
            "sql", "src/main/resources/admissions/existing.sql",
            "json", "src/main/resources/admissions/options.json",
            "java", "src/main/java/io/fencepost/examples/Admissions.java",
            "console", "README.md");
    List<MatchResult> snippets =
        Pattern.compile("(?s)```(\\w*)\n(.*?)```")
            .matcher(Files.readString(Path.of("../docs/hospital.md")))
            .results()
            .toList();

    assertThat(snippets).map(it -> it.group(1)).hasSameElementsAs(sources.keySet());
    for (MatchResult snippet : snippets) {
      assertThat(withoutIndents(Files.readString(Path.of(sources.get(snippet.group(1))))))
          .contains(withoutIndents(snippet.group(2)));
    }
  }

  private static String withoutIndents(String text) {
    return text.replaceAll("(?m)^ +", "");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pharmacy/account.sql", "pharmacy/guard.sql", "pharmacy/way-back.sql",
        "billing/account.sql", "billing/guard.sql", "billing/way-back.sql"
      })
  void theGuideShowsTheSqlThatTheTourRuns(String script) throws Exception {
    assertThat(Files.readString(Path.of("../docs/migrating.md")))
        .contains(Files.readString(Path.of("src/main/resources", script)));
  }
}
