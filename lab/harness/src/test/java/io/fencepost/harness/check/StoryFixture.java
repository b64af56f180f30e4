package io.fencepost.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.harness.check.Verdict.Violation;

/** Gives each test a history to write, and judges it. */
abstract class StoryFixture {
  final Story story = new Story();

  void assertBroken(Rule... rules) {
    Verdict verdict = story.verdict();
    assertThat(verdict.violations().stream().map(Violation::rule).distinct())
        .as("%s", verdict)
        .containsExactlyInAnyOrder(rules);
    assertThat(verdict.ok()).isEqualTo(rules.length == 0);
  }

  void assertClean() {
    assertBroken();
  }
}
