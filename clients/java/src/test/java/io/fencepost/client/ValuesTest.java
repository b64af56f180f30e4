package io.fencepost.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ValuesTest {
  private static EntityRecord recordOf(Change change) {
    return EntityRecord.of(
        io.fencepost.protocol.EntityRecord.newBuilder()
            .setVersion(1)
            .addAllParts(requireNonNull(Change.Parts.of(change)).getPartsList())
            .build());
  }

  @Test
  void laterPartForADatabaseReplacesTheEarlierAndLeavesTheOriginalAsItWas() {
    Change.Parts original = Change.put("lab", "1").put("billing", "2");
    assertThat(recordOf(original.put("lab", "3")).parts())
        .isEqualTo(Map.of("lab", "3", "billing", "2"));
    assertThat(recordOf(original).part("lab")).contains("1");
  }

  @Test
  void laterCallerInATurnSeesDeletionsAsTheLeaderWill() {
    EntityRecord before = recordOf(Change.put("lab", "1").put("billing", "2").put("records", "3"));
    Change change = Change.delete("lab").put("billing", " null\n").put("pharmacy", "\"null\"");
    assertThat(before.after(2, requireNonNull(Change.Parts.of(change)).getPartsList()).parts())
        .isEqualTo(Map.of("records", "3", "pharmacy", "\"null\""));
  }

  @Test
  void recordPrintsNoPatientData() {
    assertThat(recordOf(Change.put("lab", "\"positive\"")))
        .hasToString("version 1 with parts [lab]");
  }

  @Test
  void operationsForOneDatabaseJoinIntoOneArray() {
    Patch patch =
        Patch.create().operations("lab", " [ ] ").increment("lab", "/a\"b", 2).remove("lab", "/c");
    assertThat(patch.message().getPartsList())
        .extracting(part -> part.getValue().toStringUtf8())
        .containsExactly(
            """
            [ {"op":"increment","path":"/a\\u0022b","value":2},{"op":"remove","path":"/c"}]\
            """);
  }

  @Test
  void badSettingsSayWhatToDo() {
    assertThatThrownBy(() -> Fencepost.builder("a:7400,http://b:7400"))
        .hasMessageContaining("Write host:port");
    assertThatThrownBy(() -> Options.DEFAULTS.withLease(Duration.ofMinutes(2)))
        .hasMessageContaining("from 10 to 60000 ms");
  }
}
