# Unit tests that failed without a fault in the product

Found by running each test many times.

| Test | Symptom | Cause | Fix |
|---|---|---|---|
| `TestUnknownVersionsAreRefused` | 22 of 2,000 runs failed. | It replaced the row cache and wrote a row without Apply while the store's workers ran, which could supply the earlier row. | It stops the workers first. 0 of 4,000 runs failed. |
| `TestWrongNodeExecutesNothingAndIsLeft` | A panic with `-count 2`. | Each run registered the same method ID. | The method is a package variable. |

No assertion changed.
