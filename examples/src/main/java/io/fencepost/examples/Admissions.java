package io.fencepost.examples;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fencepost.client.Change;
import io.fencepost.client.EntityRecord;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Grant;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Keeps patients' allergies and stays. It has no SQL: the options map both lists to child tables.
 * After a crash or an unknown outcome, each call may simply be made again.
 */
public final class Admissions {
  /** The hospital's rules forbid it, and the patient's record is as it was. */
  public static final class NotAllowedException extends RuntimeException {
    NotAllowedException(String why) {
      super(why);
    }
  }

  private static final ObjectMapper JSON = new ObjectMapper();

  private final Fencepost fencepost;

  public Admissions(Fencepost fencepost) {
    this.fencepost = fencepost;
  }

  public void noteAllergy(int patient, String substance, String severity) {
    edit(
        patient,
        part -> part.withObject("/allergies").putObject(substance).put("severity", severity));
  }

  public void admit(int patient, long encounter, String bed) {
    if (find(current(fencepost.get("patient/" + patient)), encounter).isPresent()) {
      return;
    }
    claim(bed, encounter);
    edit(
        patient,
        part -> {
          if (find(part, encounter).isEmpty()) {
            ObjectNode stay = part.withArray("/encounters").addObject();
            stay.put("id", encounter).put("bed", bed).put("status", "active");
          }
        });
  }

  public void discharge(int patient, long encounter) {
    edit(patient, part -> find(part, encounter).orElseThrow().put("status", "finished"));
    ObjectNode saved = partOf(fencepost.get("patient/" + patient));
    release(find(saved, encounter).orElseThrow().path("bed").asText(), encounter);
  }

  /** Two numbers prove to be one person. The duplicate's record then takes no more changes. */
  public void merge(int duplicate, int survivor) {
    if (duplicate == survivor) {
      throw new NotAllowedException("A merge takes two numbers.");
    }
    try (Grant lock = fencepost.lock("patient/" + survivor)) {
      ObjectNode part = current(lock.record());
      if (!part.path("mergedFrom").has("" + duplicate)) {
        takeOver(retire(duplicate, survivor), part);
        part.withObject("/mergedFrom").put("" + duplicate, true);
        lock.commit(Change.put("admissions", part.toString()));
      }
    }
  }

  /**
   * The encounters leave their table, but stay in the part until the survivor is sure to have them.
   */
  private ObjectNode retire(int duplicate, int survivor) {
    fencepost.update(
        "patient/" + duplicate,
        record -> {
          if (partOf(record).path("mergedInto").asInt() == survivor) {
            return Change.none();
          }
          ObjectNode part = current(record).put("mergedInto", survivor);
          part.set("handedOver", part.remove("encounters"));
          return Change.put("admissions", part.toString());
        });
    return partOf(fencepost.get("patient/" + duplicate));
  }

  private static void takeOver(ObjectNode retired, ObjectNode survivor) {
    retired.path("handedOver").forEach(survivor.withArray("/encounters")::add);
    ObjectNode allergies = survivor.withObject("/allergies");
    retired
        .path("allergies")
        .forEachEntry(
            (substance, allergy) -> {
              if (!allergies.has(substance) || allergy.path("severity").asText().equals("severe")) {
                allergies.set(substance, allergy);
              }
            });
  }

  private void claim(String bed, long encounter) {
    String own = Long.toString(encounter);
    fencepost.update(
        "bed/" + bed,
        record -> {
          if (!record.part("beds").orElse(own).equals(own)) {
            throw new NotAllowedException("That bed is taken.");
          }
          return Change.put("beds", own);
        });
  }

  private void release(String bed, long encounter) {
    Optional<String> own = Optional.of(Long.toString(encounter));
    fencepost.update(
        "bed/" + bed,
        record -> record.part("beds").equals(own) ? Change.delete("beds") : Change.none());
  }

  /** The change may run more than once. */
  private void edit(int patient, Consumer<ObjectNode> change) {
    fencepost.update(
        "patient/" + patient,
        record -> {
          ObjectNode part = current(record);
          change.accept(part);
          return Change.put("admissions", part.toString());
        });
  }

  private static Optional<ObjectNode> find(ObjectNode part, long encounter) {
    return part.path("encounters")
        .valueStream()
        .filter(it -> it.path("id").asLong() == encounter)
        .map(ObjectNode.class::cast)
        .findFirst();
  }

  private static ObjectNode current(EntityRecord record) {
    ObjectNode part = partOf(record);
    JsonNode survivor = part.path("mergedInto");
    if (survivor.isNumber()) {
      throw new NotAllowedException("That patient is now number " + survivor + ".");
    }
    return part;
  }

  private static ObjectNode partOf(EntityRecord record) {
    String part =
        record
            .part("admissions")
            .orElseThrow(() -> new NotAllowedException("No patient has that number."));
    try {
      return JSON.readValue(part, ObjectNode.class);
    } catch (JsonProcessingException quotesPatientData) {
      throw new IllegalStateException("A part is not a JSON object.");
    }
  }
}
