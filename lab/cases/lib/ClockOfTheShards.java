import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.ProtectionDomain;

/**
 * An agent that lets days pass quickly for a node's shards. Their monotonic clock is ahead by the
 * seconds in the file that it is given. Elections and connections share their threads, and keep the
 * true clock, so that none of them times out.
 */
public final class ClockOfTheShards {
  private static final String PORTS = "io/fencepost/node/shard/RealPorts";
  private static ByteBuffer passed;

  public static void premain(String path, Instrumentation jvm) throws Exception {
    try (FileChannel file = FileChannel.open(Path.of(path))) {
      passed = file.map(FileChannel.MapMode.READ_ONLY, 0, 8).order(ByteOrder.nativeOrder());
    }
    ClassFileTransformer swap =
        new ClassFileTransformer() {
          @Override
          public byte[] transform(
              ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] code) {
            // The two names are equally long, so nothing else in the class moves.
            return PORTS.equals(name)
                ? new String(code, ISO_8859_1)
                    .replace("java/lang/System", "ClockOfTheShards")
                    .getBytes(ISO_8859_1)
                : null;
          }
        };
    jvm.addTransformer(swap);
    Class.forName(PORTS.replace('/', '.'), false, ClassLoader.getSystemClassLoader());
    jvm.removeTransformer(swap); // It would slow the loading of every class.
  }

  public static long nanoTime() {
    return System.nanoTime() + passed.getLong(0) * 1_000_000_000L;
  }

  public static long currentTimeMillis() {
    return System.currentTimeMillis();
  }
}
