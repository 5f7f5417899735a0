# Revocations outlive a restore

## The problem

A backup holds the revocations of its time. A group that was restored from it admitted every host that had been revoked since, and gave it the probe key.
The manual said to repeat each `revoke`, but the only list of them was on the disks that were lost.

## Options

- **Admit nobody until an operator confirms the list.** It is a few lines. But the operator has nothing to check the list against, and a restored group would watch nothing until somebody types a new command. Not built.
- **Agents keep a signed list.** Agents would then read operators' names and notes, and a certificate chain would travel with each copy. Not built.
- **Agents keep a copy that is sealed with a secret from the store.** A backup from before that secret could not open it, and every new group would spend a commit on it. Not built.
- **Agents keep a copy that is sealed with a key from `collector.pem`.** Chosen. A restore keeps that file, and the revision is authenticated with the list.

## Details

Each leader hands each revision to the first 64 agents that call, so the cost does not grow with the fleet. A fleet that has never revoked anything sends no extra byte.
A heartbeat carries only the revision. A leader that sees a higher one asks for the copy, opens it, puts it in force and starts a rotation of the probe key.

The copy replaces the whole list. A union would never lose a revocation, but old copies stay on agents that were not among the latest 64.
It would thus bring back each host that was revoked and lifted to free its name, which is a documented step.
Revisions go by the group's wall clock, so a `revoke` after the restore outranks every copy. One that is typed before any keeper has called therefore hides the lost ones.

## What is left

A revoked host is admitted from the start of the group until a keeper's second heartbeat. It learns only the backup's probe key, which it knew.
Tests cover the leader with played heartbeats, and the agent against a played leader. No lab has run the two together.

**Since then.** [Copies are merged](revocations-are-merged.md), and no longer replace the list.
