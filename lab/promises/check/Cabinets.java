import io.fencepost.client.Fencepost;
import io.fencepost.client.RefusedException;
import io.fencepost.client.UnknownOutcomeException;
import io.fencepost.client.UnknownPartException;
import io.fencepost.examples.Dispensary;
import io.fencepost.examples.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** ENDPOINTS SEED FILE. Cabinets order through the example's own code until the input ends. The file gets each order and what became of it. */
public class Cabinets {
  static volatile boolean running = true;

  public static void main(String[] args) throws Exception {
    Random seeds = new Random(Long.parseLong(args[1]));
    List<Thread> threads = new ArrayList<>();
    try (Fencepost first = Fencepost.connect(args[0]); Fencepost second = Fencepost.connect(args[0]); var record = new java.io.PrintStream(args[2])) {
      for (int i = 0; i < 8; i++) {
        Dispensary dispensary = new Dispensary(i % 2 == 0 ? first : second);
        Random random = new Random(seeds.nextLong());
        String cabinet = "cabinet-" + i;
        threads.add(new Thread(() -> {
          for (long number = 1; running; number++) {
            // Three patients run out of tablets. Billing has no tariff for patient 8.
            Order order = new Order(cabinet, number, random.nextBoolean() ? 5 + random.nextInt(3) : 9 + random.nextInt(992), 1 + random.nextInt(3));
            String outcome = settle(dispensary, order);
            if (random.nextInt(3) == 0 && !settle(dispensary, order).equals(outcome)) outcome = "contradicted";
            record.println(order.reference() + " " + order.patientId() + " " + order.tablets() + " " + outcome);
            sleep(random.nextInt(100));
          }
        }));
      }
      threads.forEach(Thread::start);
      System.in.readAllBytes();
      running = false;
      for (Thread thread : threads) thread.join();
    }
  }

  /** Sends an order again until it has an answer, as the example tells a cabinet to. */
  static String settle(Dispensary dispensary, Order order) {
    while (true) {
      try {
        dispensary.dispense(order);
        return "dispensed";
      } catch (Dispensary.NotPrescribedException tooFew) {
        return "denied";
      } catch (RefusedException | UnknownOutcomeException | UnknownPartException again) {
        sleep(200);
      } catch (RuntimeException undocumented) {
        undocumented.printStackTrace();
        return "crashed";
      }
    }
  }

  static void sleep(int millis) {
    java.util.concurrent.locks.LockSupport.parkNanos(millis * 1_000_000L);
  }
}
