package io.fencepost.client;

import java.util.Collection;

/**
 * A record was asked for a part that it does not know, so there may or may not be such a part.
 * Either the call left it out with {@link Options#withOnly}, or the client's certificate may not
 * read it, or its database is being imported and the entity's row could not be adopted just then.
 *
 * <p>It is no {@link FencepostException}, since it says nothing of whether a call wrote anything.
 */
public final class UnknownPartException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean mayPass;

  private UnknownPartException(String message, boolean mayPass) {
    super(message);
    this.mayPass = mayPass;
  }

  static UnknownPartException importing(Collection<String> databases) {
    return new UnknownPartException(
        "The entity's part for %s is unknown, because its row could not be imported. See `fencepost status`, and try again later."
            .formatted(String.join(" and ", databases)),
        /* mayPass= */ true);
  }

  static UnknownPartException notAskedFor(Collection<String> only) {
    return new UnknownPartException(
        "This call asked only for the parts %s, so any other is unknown. Name it in withOnly, or call knownParts."
            .formatted(only),
        /* mayPass= */ false);
  }

  static UnknownPartException hidden(Collection<String> databases) {
    return new UnknownPartException(
        "This client's certificate may not read the part for %s. An operator can allow it with `fencepost access set`."
            .formatted(String.join(" and ", databases)),
        /* mayPass= */ false);
  }

  /** Whether the same call may know the part later. An update then waits for that by itself. */
  public boolean mayPass() {
    return mayPass;
  }
}
