// Package admission refuses excess requests before they reach the cluster, and keeps one caller from using up what
// others need (R24).
//
// Each gateway or Go client has two limiters per cell, one for all requests and one for writes alone (R24). They count
// the requests that wait for the cluster, not those that wait for their sender, and decide before a body is read. A
// request is admitted once, however many calls it makes, and waits for at most 0.8 s in total. Refreshes of the access
// keys and completions of uploads are not refused.
//
// A limiter has four states. Its limit is at least 64.
//
//   - Normally, the limit is 1.2 s of the best throughput of the last 3 s, and an excess request waits.
//   - A standing queue begins when over 0.4 s of throughput have been queued for 1 s, by several access keys or with
//     over 2,048 in excess. The limit is 0.2 s of throughput, until that lowers the throughput. An excess request
//     waits, and after 0.8 s is admitted under the normal limit.
//   - A gateway is short of CPU when readable sockets have waited over 0.1 s for 0.3 s. The limit keeps that wait near
//     50 ms. An excess request is refused after 0.8 s if other keys are active or over 2,048 wait.
//   - In an overload, the limit is 0.2 s of the peak throughput, doubled after each second below 80% of that. An excess
//     request is refused at once.
//
// An overload ends after 1 s without a refusal, or when its limit exceeds 1.2 s. It begins when:
//
//   - a request has waited 0.8 s, or the cluster refuses a write
//   - the backlog is above the normal limit, and has grown fast for a second at full throughput
//   - a standing queue has not drained for 2 s, and either has over 2,048 waiters or delays other keys
//
// For 15 s under a new leader, a request that has waited 0.8 s is admitted up to 2.5 s of throughput. Below that, only
// a refusal by the cluster begins an overload. The same bound applies to a single access key whose backlog of up to
// 2,048 requests does not grow.
//
// While the leader is silent, at most twice the usual number of writes run, plus 16. The others wait in order for up to
// 0.6 s. Under the new leader, that limit grows while reads are not delayed, and ends when no write waits.
//
// A silent failure domain that every put needs counts as a silent leader, and then as a new one.
//
// An access key that sends less than an equal share of the throughput, or holds less than an equal share of the limit,
// is admitted regardless. While other keys are active, a key gets one core for XML, and about 32 writes of one object
// run at a time. docs/s3.md has the fixed bounds.
//
// Writes are also at their limit while they fill 75% of the upload buffers, and they leave a quarter of the common
// limit to gets. During an overload of the common limiter, their own allows 1.2 to 2 s, so both kinds are refused
// alike. A client stages 128 MiB at a time, and further large puts wait in order. In a gateway, they first wait
// unread for up to 40 s.
package admission
