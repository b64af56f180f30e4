package io.fencepost.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Identity;
import io.fencepost.protocol.Member;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;

class NodeFilesFuzzTest {
  @TempDir static Path folder;

  static Stream<byte[]> stamps() {
    Charter.Builder charter =
        Charter.newBuilder().setClusterId("halvard").addMembers(Member.newBuilder().setName("a"));
    return Stream.of(IdentityFile.encode(Identity.newBuilder().setCharter(charter).build()));
  }

  static Stream<byte[]> configs() {
    return Stream.of(
        """
        {"name": "node-1", "data": "../data", "address": "host-a:7400", "listen": "0.0.0.0",
         "replication_address": "[::1]:7401", "peers": ["host-b:7400"], "cluster_id": "halvard",
         "settings": {"max_locks": 10, "token_block": 100000}}
        """
            .getBytes(UTF_8));
  }

  @MethodSource("stamps")
  @FuzzTest
  void aStampIsReadOnlyUnderItsChecksum(byte[] input) {
    if (input.length < Integer.BYTES) {
      assertThat(IdentityFile.decode(input)).isEmpty();
      return;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(input, Integer.BYTES, input.length - Integer.BYTES);
    byte[] stamp = ByteBuffer.wrap(input.clone()).putInt((int) checksum.getValue()).array();
    try {
      IdentityFile.decode(stamp)
          .ifPresent(it -> assertThat(IdentityFile.decode(IdentityFile.encode(it))).contains(it));
    } catch (StartException newer) {
      assertThat(newer).hasMessageContaining("format");
    }
    stamp[stamp.length / 2] ^= 1;
    assertThat(IdentityFile.decode(stamp)).isEmpty();
  }

  @MethodSource("configs")
  @FuzzTest
  void aConfigIsReadOrRefusedWithItsFilesName(byte[] input) throws IOException {
    Path file = Files.write(folder.resolve("node.json"), input);
    try {
      assertThat(NodeConfig.read(file).data()).isAbsolute();
    } catch (StartException refused) {
      assertThat(refused).hasMessageContaining("node.json").message().doesNotContain("permissions");
    }
  }
}
