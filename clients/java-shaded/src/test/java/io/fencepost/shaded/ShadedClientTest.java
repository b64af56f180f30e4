package io.fencepost.shaded;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.harness.cluster.ClusterSpec;
import io.fencepost.harness.cluster.LocalCluster;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An application is compiled and run with the shaded jar, behind an older library of its own. */
final class ShadedClientTest {
  private static final String JAR = System.getProperty("shaded.jar");

  @TempDir static Path folder;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() {
    ClusterSpec.Builder spec = ClusterSpec.builder().nodes(1).shards(1).databases("records");
    cluster = LocalCluster.start(folder.resolve("cluster"), spec.build());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "netty, io.netty.channel.nio.NioEventLoopGroup, netty-transport-4.1.",
    "protobuf, com.google.protobuf.ByteString, protobuf-java-3.25."
  })
  void itWorksBeside(String library, String ownClass, String ownJar) throws Exception {
    Path output = folder.resolve(library + ".log");
    Process application =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                "target/beside/" + library + "/*:" + JAR,
                "src/test/resources/Application.java",
                cluster.endpoints(),
                "patient/" + library,
                ownClass)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      application.waitFor();
    } finally {
      application.destroyForcibly();
    }

    assertThat(Files.readString(output))
        .contains(ownJar, "read [7]", "refused UNKNOWN_DATABASE", "epoll " + Epoll.isAvailable());
  }

  @Test
  void itHoldsNoClassThatAnApplicationCouldHaveToo() throws IOException {
    try (JarFile jar = new JarFile(JAR)) {
      assertThat(jar.stream().map(JarEntry::getName).filter(name -> name.endsWith(".class")))
          .isNotEmpty()
          .allMatch(name -> name.startsWith("io/fencepost/"));
    }
  }
}
