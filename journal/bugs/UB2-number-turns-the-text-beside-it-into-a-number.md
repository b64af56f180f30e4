# UB2. A number turned the text beside it into a number

**How it showed.** `COALESCE(:value.code, :value.number)` stored the code `007` as 7.

**Who found it.** An independent tester, who attacked the fixes of FD13 and TB1.

**Cause.** The first fix of TB1 cast the number, and the server then gave its type to the string.

**Fix.** A cast is kept only if every string stays text.

**Test.** `DepartmentSettingsTest`, and the case UB2.
