# N622. MariaDB's statements got a fraction as text

**How it showed.** With no fault at all, `LEAST(:value.dose, :value.most)` of 10.5 and 9.5 stored 10.5, and 1.005 times 3 stored 3.01.

**Who found it.** An independent tester of the clients and connectors, on real processes.

**Cause.** A fraction was bound as text, to keep its digits. The server compares two texts letter by letter, and computes with them as doubles.

**Fix.** A number is bound as a `DECIMAL`, or beyond that type's range as a `DOUBLE` that has the same digits. Any other is rejected. The rules that keep a whole number from being taken for an `ENUM`'s position now hold for every number.
`ValueFuzzTest` then found that a text column got `0` for `-0`. So a number that is no plain decimal, such as that or `1e3`, still goes as text if it is all that a column or an argument is given ([N701](N701-exponent-is-cut-off.md)).
The cost is those rejections, and that an expression which makes text of `1e3` gives `1000`.

**Test.** `WholeEffectTest.aStatementGetsAFractionAsANumber`, the mutant `fraction-bound-as-text`, and the case N622.
