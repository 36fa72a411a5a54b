# Witnesses that swapped addresses stopped the cluster while a coordinator was down

Found by independent testing of 073afa6; dc80f07 has it too. Gets and puts failed until that coordinator returned.

**Cause.** The leader renewed each witness's register at its logged address, and proposed another volume's register for it. Writes follow the volume to its
new address, so that entry never reached a majority, and the registrations waited behind it.

**Fix.** A register's reply names its volume, and the leader ignores the reply of another one. The tester's script then held. Volumes of an earlier
release send no ID, and keep the bug.

**Test.** `TestCommitsResumeAfterWitnessesSwapAddressesWhileACoordinatorIsDown` failed on the old logic.

**Cost.** One additive field in the reply.
