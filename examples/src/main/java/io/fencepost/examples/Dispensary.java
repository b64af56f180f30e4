package io.fencepost.examples;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fencepost.client.Change;
import io.fencepost.client.EntityRecord;
import io.fencepost.client.Fencepost;
import io.fencepost.client.RefusedException;
import io.fencepost.client.UnknownOutcomeException;
import java.util.Map;
import java.util.TreeMap;

/** Takes tablets off a prescription in pharmacy and charges for them in billing, as one update. */
public final class Dispensary {
  /** The order was not dispensed, and nothing was written. */
  public static final class NotPrescribedException extends RuntimeException {
    NotPrescribedException() {
      super("The patient's prescription does not cover this order.");
    }
  }

  /** Pharmacy's part. Its options map each field to a column of the patient's row. */
  record Prescription(String drugCode, int tabletsLeft) {}

  /**
   * Billing's part. Its statement appends {@code charge} each time that the part is written.
   *
   * @param lastOrders the number of each cabinet's last order, by which a repeat is known
   */
  record Account(Charge charge, Map<String, Long> lastOrders) {}

  record Charge(int patientId, String orderRef, String drugCode, int tablets) {}

  private static final ObjectMapper JSON = new ObjectMapper();

  private final Fencepost fencepost;

  /** One client serves all of a process's threads. */
  public Dispensary(Fencepost fencepost) {
    this.fencepost = fencepost;
  }

  /**
   * Returns once the order is saved, also while a database is down. Only then may the drawer open.
   * An order that is sent again counts once.
   *
   * @throws NotPrescribedException if too few tablets are left
   * @throws RefusedException if this call wrote nothing
   * @throws UnknownOutcomeException if the order may be saved or not: send it again
   */
  public void dispense(Order order) {
    fencepost.update("patient/" + order.patientId(), record -> decide(order, record));
  }

  /** May run more than once. So it has no effect, and reads the record, never the tables. */
  private static Change decide(Order order, EntityRecord record) {
    Map<String, Long> lastOrders = new TreeMap<>();
    record.part("billing").ifPresent(it -> lastOrders.putAll(read(it, Account.class).lastOrders()));
    long last = lastOrders.getOrDefault(order.cabinet(), 0L);
    if (order.number() == last) {
      return Change.none();
    }
    if (order.number() < last) {
      throw new IllegalArgumentException(
          "This cabinet has sent a later order. Number them in turn.");
    }
    lastOrders.put(order.cabinet(), order.number());

    Prescription before =
        record
            .part("pharmacy")
            .map(it -> read(it, Prescription.class))
            .filter(it -> it.tabletsLeft() >= order.tablets())
            .orElseThrow(NotPrescribedException::new);
    var after = new Prescription(before.drugCode(), before.tabletsLeft() - order.tablets());
    var charge =
        new Charge(order.patientId(), order.reference(), after.drugCode(), order.tablets());
    return Change.put("pharmacy", write(after))
        .put("billing", write(new Account(charge, lastOrders)));
  }

  private static <T> T read(String part, Class<T> type) {
    try {
      return JSON.readValue(part, type);
    } catch (JsonProcessingException quotesPatientData) {
      throw new IllegalStateException("A part is not a valid " + type.getSimpleName() + ".");
    }
  }

  private static String write(Object part) {
    return JSON.valueToTree(part).toString();
  }
}
