import io.fencepost.client.Fencepost;
import io.fencepost.client.FencepostException;
import java.io.IOException;

/** Reads an entity, and again with the same client once its input ends: NODES ENTITY. */
public class TwoReads {
  public static void main(String[] arguments) throws IOException {
    try (Fencepost fencepost = Fencepost.connect(arguments[0])) {
      System.out.println(fencepost.get(arguments[1]).version());
      System.in.readAllBytes();
      System.out.println(fencepost.get(arguments[1]).version());
    } catch (FencepostException refused) {
      System.out.println(refused.getMessage());
    }
  }
}
