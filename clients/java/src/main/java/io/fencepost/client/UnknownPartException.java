package io.fencepost.client;

import java.util.Collection;

/**
 * A record was asked for a part that it does not know: the database is being imported, and the
 * entity's row could not be adopted just then. There may or may not be such a part.
 *
 * <p>It is no {@link FencepostException}, since it says nothing of whether a call wrote anything.
 */
public final class UnknownPartException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnknownPartException(Collection<String> databases) {
    super(
        "The entity's part for %s is unknown, because its row could not be imported. See `fencepost status`, and try again later."
            .formatted(String.join(" and ", databases)));
  }
}
