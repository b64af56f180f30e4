package io.fencepost.harness.crew;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.fencepost.harness.check.Evidence;

/**
 * Something that each machine works out from its share of the entities. The question and its answer
 * travel as JSON, and their times are the leading machine's.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.CLASS)
public interface Question<A> {
  A answer(Evidence evidence);

  Class<A> answerType();
}
