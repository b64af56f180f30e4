package io.fencepost.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Links and alerts lead to the sections that they name. */
class ManualTest {
  private static final Path ROOT = Path.of("../..");

  static Stream<Path> pages() throws IOException {
    try (Stream<Path> manual = Files.list(ROOT.resolve("docs"))) {
      return Stream.concat(
          manual.filter(page -> page.toString().endsWith(".md")).toList().stream(),
          Stream.of("", "cli", "clients/java", "node", "targets")
              .map(module -> ROOT.resolve(module).resolve("README.md")));
    }
  }

  @ParameterizedTest
  @MethodSource("pages")
  void everyLinkLeadsSomewhere(Path page) throws IOException {
    for (String link : matches(page, "]\\(([^):]+)\\)")) {
      assertLeadsSomewhere(page, link);
    }
  }

  @Test
  void everyAlertNamesASection() throws IOException {
    assertThat(matches(ROOT.resolve("monitoring/alerts.yml"), "runbook: (\\S+)"))
        .isNotEmpty()
        .allSatisfy(link -> assertLeadsSomewhere(ROOT.resolve("README.md"), link));
  }

  private static void assertLeadsSomewhere(Path page, String link) throws IOException {
    String[] fileAndSection = link.split("#", 2);
    Path target = fileAndSection[0].isEmpty() ? page : page.resolveSibling(fileAndSection[0]);
    assertThat(target).exists();
    if (fileAndSection.length == 2) {
      assertThat(matches(target, "(?m)^#+ (.*)"))
          .map(title -> title.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'))
          .as(link)
          .contains(fileAndSection[1]);
    }
  }

  private static List<String> matches(Path file, String pattern) throws IOException {
    return Pattern.compile(pattern)
        .matcher(Files.readString(file))
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
