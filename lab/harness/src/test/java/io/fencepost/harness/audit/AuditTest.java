package io.fencepost.harness.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.client.Result;
import io.fencepost.protocol.AppliedWrite;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Gives the audit the bad histories that it must reject. */
class AuditTest {
  private static final AppliedWrite FIRST = applied("a", 5, "1");
  private static final AppliedWrite SECOND = applied("a", 7, "2");

  private final Audit audit = new Audit();

  @BeforeEach
  void saveTwoUpdatesAndHearOfThemOutOfOrder() {
    save(5, 7, "2");
    save(0, 5, "1");
  }

  @Test
  void acceptsAFaithfulHistory() {
    assertThat(problemsIn(FIRST, SECOND)).isEmpty();
    assertThat(audit.checkNoUpdateWasLost()).isEmpty();
  }

  @Test
  void findsAMissingUpdate() {
    assertThat(problemsIn(FIRST)).containsExactly("lab, a: update 7 was saved, but never applied");
  }

  @Test
  void findsUpdatesOutOfOrder() {
    assertThat(problemsIn(SECOND, FIRST))
        .containsExactly("lab, a: update 7 was applied in place of 5");
  }

  @Test
  void findsAnUpdateAppliedTwice() {
    assertThat(problemsIn(FIRST, SECOND, SECOND)).hasSize(1);
  }

  @Test
  void findsAChangedValue() {
    assertThat(problemsIn(FIRST, applied("a", 7, "3")))
        .containsExactly("lab, a: update 7 was applied with another value");
  }

  @Test
  void findsAnUpdateThatNobodySaved() {
    assertThat(problemsIn(FIRST, SECOND, applied("b", 9, "1"))).hasSize(1);
  }

  @Test
  void findsAnUpdateBuiltOnAnOldRecord() {
    save(5, 9, "2");
    assertThat(audit.checkNoUpdateWasLost())
        .containsExactly("a: update 9 was built on version 5, but follows 7");
  }

  private void save(long baseVersion, long token, String value) {
    audit.remember("a", baseVersion, new Result(token, true), Map.of("lab", value));
  }

  private List<String> problemsIn(AppliedWrite... history) {
    return audit.compare("lab", List.of(history));
  }

  private static AppliedWrite applied(String entity, long token, String value) {
    return AppliedWrite.newBuilder()
        .setEntity(entity)
        .setToken(token)
        .setValue(ByteString.copyFromUtf8(value))
        .build();
  }
}
