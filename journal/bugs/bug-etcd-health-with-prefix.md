# etcd's health check failed with a prefix

The independent test of the clients found it.

## How it showed

`etcdctl endpoint health` called a node unhealthy if the certificate had a prefix. etcd, with a user who has a prefix, is called healthy.

## The cause

The check reads a key, and takes a refusal for health. etcd's clients know a refusal only by its exact text, and Seam had its own.

## The fix

A refusal is etcd's own error.

## What it cost

The message no longer names the certificate's prefixes.

## The test

`TestCertificatesLimitWhatTheirHoldersMayDo` now requires that `clientv3` knows the error.
