package io.fencepost.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No result of a case can fail CI, so this keeps their list and the manual in step. */
class KnownIssuesTest {
  private static final Path ROOT = Path.of("../..");
  private static final Pattern ENTRY = Pattern.compile("<!-- ([A-Z]+\\d+(, \\w+)*) -->");

  @Test
  void everyListedCaseCanBeRun() throws IOException {
    assertThat(listedCases())
        .doesNotHaveDuplicates()
        .allSatisfy(
            name -> assertThat(ROOT.resolve("lab/cases/" + name)).isRegularFile().isExecutable());
  }

  @Test
  void theKnownIssuesAreThoseOfTheListedCases() throws IOException {
    List<String> listed = listedCases().stream().map(name -> name.split("-", 2)[0]).toList();
    List<String> described =
        ENTRY
            .matcher(Files.readString(ROOT.resolve("docs/limits.md")))
            .results()
            .flatMap(entry -> Stream.of(entry.group(1).split(", ")))
            .toList();

    assertThat(described)
        .as("the known issues of docs/limits.md, against lab/cases/expected-to-fail")
        .containsExactlyInAnyOrderElementsOf(listed);
  }

  private static List<String> listedCases() throws IOException {
    return Files.readString(ROOT.resolve("lab/cases/expected-to-fail"))
        .lines()
        .filter(line -> !line.isBlank())
        .toList();
  }
}
