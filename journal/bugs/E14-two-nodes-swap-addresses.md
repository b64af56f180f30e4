# E14. Two nodes that swapped addresses were never reached again

**How it showed.** Two followers came back with each other's IP address, and the cluster served again only after the third was restarted. The case shows it only in some runs.

**Who found it.** An independent tester.

**Cause.** By reading: the third node still had the old addresses when it connected. The wrong node beats and answers too, if only to say that it has no such replica, so the wire was never given up.

**Fix.** A wire ends at the first beat that names another sender than the one who was called, and the next try looks the name up anew.

**Test.** `PeerClientTest.aWireThatHasLedToAnotherNodeIsGivenUp`, and the case E14.
