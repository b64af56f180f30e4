import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Options;
import io.fencepost.client.RefusedException;
import java.time.Duration;

/** Takes the endpoints, an entity, and a class of the application's own library to load first. */
public class Application {
  public static void main(String[] arguments) throws Exception {
    System.out.println(Class.forName(arguments[2]).getProtectionDomain().getCodeSource());
    Options patient = Options.DEFAULTS.withTimeout(Duration.ofMinutes(2));
    try (Fencepost fencepost = Fencepost.builder(arguments[0]).options(patient).connect()) {
      fencepost.update(arguments[1], record -> Change.put("records", "[7]"));
      System.out.println("read " + fencepost.get(arguments[1]).partBytes("records").get().toStringUtf8());
      fencepost.update(arguments[1], record -> Change.put("unlisted", "1"));
    } catch (RefusedException refused) {
      System.out.println("refused " + refused.code());
    }
    // By name, so that this also compiles with a client that does not hide its Netty.
    Class<?> epoll = Class.forName("io.fencepost.shaded.io.netty.channel.epoll.Epoll");
    System.out.println("epoll " + epoll.getMethod("isAvailable").invoke(null));
  }
}
