package io.fencepost.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EarlierStampTest {
  private static final int NEWEST_OF_EARLIER_VERSIONS = 109;

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {3, 8, 108, NEWEST_OF_EARLIER_VERSIONS})
  void anEarlierVersionCanStartUntilItIsShutOutAndNeverAgain(int number) throws IOException {
    Files.write(root.resolve("stamp"), IdentityFile.encode(withCharter(1), number));
    try (DataFolder folder = DataFolder.lock(root)) {
      folder.mendStamp(folder.readStamp().orElseThrow());
      folder.writeStamp(withCharter(2));
      assertThat(numbers()).containsOnly(number);

      folder.shutOutEarlierVersions(withCharter(2));
      assertThat(numbers()).allMatch(it -> it > NEWEST_OF_EARLIER_VERSIONS);

      folder.writeStamp(withCharter(3));
      assertThat(numbers()).allMatch(it -> it > NEWEST_OF_EARLIER_VERSIONS);
    }
    try (DataFolder folder = DataFolder.lock(root)) {
      assertThat(folder.readStamp()).contains(withCharter(3));
    }
  }

  private List<Integer> numbers() throws IOException {
    return List.of(numberOf("stamp"), numberOf("stamp.copy"));
  }

  private int numberOf(String name) throws IOException {
    return IdentityFile.numberOf(Files.readAllBytes(root.resolve(name))).orElseThrow();
  }

  private static Identity withCharter(int version) {
    Charter.Builder charter = Charter.newBuilder().setVersion(version).setFormat(4);
    return Identity.newBuilder().setFounded(true).setCharter(charter).build();
  }
}
