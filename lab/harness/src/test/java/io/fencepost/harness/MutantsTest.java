package io.fencepost.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Running the mutants takes minutes. This notices at once when an edit has outdated one. */
class MutantsTest {
  private static final Path ROOT = Path.of("../..");

  static List<Path> patches() throws IOException {
    try (Stream<Path> files = Files.list(ROOT.resolve("lab/harness/mutants"))) {
      return files.filter(file -> file.toString().endsWith(".patch")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("patches")
  void stillAppliesAndNamesACheckThatExists(Path patch) throws IOException {
    String text = Files.readString(patch);
    Matcher check = Pattern.compile("(?m)^Check: (\\S+) (\\w+)#(.+)\nExpect: .+").matcher(text);
    assertThat(check.find()).as("%s has a Check and an Expect line", patch).isTrue();
    if (check.group(1).equals("typescript")) {
      Path suite = ROOT.resolve("clients/typescript/test/" + check.group(2) + ".ts");
      assertThat(suite).content().contains(check.group(3));
    } else {
      assertThat(check.group(3)).matches("\\w+");
      try (Stream<Path> tests = Files.walk(ROOT.resolve(check.group(1)).resolve("src/test"))) {
        assertThat(tests).anyMatch(file -> file.endsWith(check.group(2) + ".java"));
      }
    }

    String[] files = text.split("(?m)^--- a/", -1);
    assertThat(files).hasSizeGreaterThan(1);
    for (String file : Arrays.asList(files).subList(1, files.length)) {
      String source = Files.readString(ROOT.resolve(file.substring(0, file.indexOf('\n'))));
      String[] hunks = file.split("(?m)^@@.*\n", -1);
      for (String hunk : Arrays.asList(hunks).subList(1, hunks.length)) {
        assertThat(source).as("what %s replaces", patch).containsOnlyOnce(linesBefore(hunk));
      }
    }
  }

  private static String linesBefore(String hunk) {
    return hunk.lines()
        .filter(line -> !line.startsWith("+"))
        .map(line -> line.isEmpty() ? "" : line.substring(1))
        .collect(Collectors.joining("\n"));
  }
}
