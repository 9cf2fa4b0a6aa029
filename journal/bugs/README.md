# Bugs

One file for each bug: how it showed, what caused it, how it was fixed, and which test shows it.
