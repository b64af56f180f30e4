# N788. After an upgrade, imported rows with a `jsonb[]` took no update

**How it showed.** Commit cffc0f2 had adopted a `jsonb[]`. After the upgrade, an update of another field was parked. The tester saw that for an `hstore` too, and by reading it held for money that is not printed in dollars.

**Who found it.** An independent tester of upgrades, on real processes.

**Cause.** That of [N780](N780-upgrade-parks-money-and-blobs.md): these types have new spellings, and the parts keep the old ones.

**Fix.** As with N780, the old spelling passes while it means the very value that its column holds. The server's text for an array of JSON or an `hstore` is taken apart, and compared with the field.
Money must be just what the server would print for the row's amount. Two samples show how it does, which costs a query for each such column in each transaction.
What could mean two values is still rejected, and so are composites: [N870](N870-upgrade-parks-an-imported-composite.md).

**Test.** In `ExactValuesTest`, `aFieldThatAnEarlierVersionAdoptedAsJsonPassesOnlyIfItCanMeanNothingElse` and `moneyOfAnotherLocalePassesOnlyAsThatLocalePrintsIt`. The mutants `earlier-json-is-rejected` and `earlier-euros-are-rejected`, and the case N788.
