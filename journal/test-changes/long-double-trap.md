# `TrappedLongDoubleOperationEndsTheJobAfterTheArrayIsFreed`

The test guards against a division that traps and then has no result, which once gave 0 instead of NaN. It required an error for a correct program, whose 0 / 0 now gives NaN.
Its replacement, `RightDeclaration.TrappedLongDoubleOperationHasItsResultOrEndsTheJob`, requires that NaN where the instruction can be repeated, and the old error where it cannot.
