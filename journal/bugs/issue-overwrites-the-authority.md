# `credential issue` overwrote the cluster's signing key

## How it showed

Found by a trial of the operator's tools, on real processes. The authority's file was given as the place to write to. It was replaced by the new credential, with no question.

## Cause

The command replaced any file.

## Fix

It replaces only a credential of the same role, name and cluster.

## Cost

A damaged credential must be removed before it is issued again in the same place.

## Test

`a_credential_is_not_issued_over_the_authority_or_another_subject_s_file`

## Attack

With the real program, a trial issued a credential over the authority's file, a symbolic and a hard link to it, another subject's credential and a configuration. Each was refused.
At 6634b685 it still overwrote another cluster's credential of the same name, such as its first admin's. That is mended.
At 75304a6d the real program refused that, but overwrote a credential of the same name and another role, after which its node did not start. The trial reported that.
A second trial found that it replaced a credential of another role with the same name, which is mended too.
