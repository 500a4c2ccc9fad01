# A failed `add-credential` could not be repeated

Found by an independent tester (a model).

- **Symptom.** Without a majority, the command printed no token, and its repeat got "already exists".
- **Cause.** The change was committed before its confirmation failed, and each run chooses a new token.
- **Fix.** An addition is refused before its commit while a majority is down. If the confirmation fails anyway, the repeat's error says to remove the credential.
- **Test.** `test_addition_that_lacks_a_majority_can_be_repeated`.
- **Cost.** None measured.
