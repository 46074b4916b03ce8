// Puts keys that are all different with etcd's Go client, until its input closes, and prints a JSON line for each.
// It never repeats a put, so a key with a second version was repeated by the library or by a node.
//
//	go-client SEED ADDRESS...
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"go.etcd.io/etcd/clientv3"
	"go.etcd.io/etcd/etcdserver/api/v3rpc/rpctypes"
	"go.uber.org/zap"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

type outcome struct {
	ID             string
	Sent, Returned float64
	Revision       int64 // 0 if it failed
	Code           codes.Code
	Words          string
}

// The recorder's clock.
func now() float64 {
	var t unix.Timespec
	unix.ClockGettime(unix.CLOCK_MONOTONIC, &t)
	return float64(t.Nano()) / 1e9
}

// Takes turns at a put and a transaction, and at requiring a leader.
func write(client *clientv3.Client, id string, turn int) outcome {
	ctx, cancel := context.WithTimeout(context.Background(), 8*time.Second)
	defer cancel()
	if turn%3 == 0 {
		ctx = clientv3.WithRequireLeader(ctx)
	}
	op := clientv3.OpPut("marker/"+id, "|0|")
	if turn%2 == 0 {
		op = clientv3.OpTxn(nil, []clientv3.Op{op}, nil)
	}
	o := outcome{ID: id, Sent: now()}
	reply, err := client.Do(ctx, op)
	o.Returned = now()
	if etcdError, ok := err.(rpctypes.EtcdError); ok {
		o.Code, o.Words = etcdError.Code(), err.Error()
	} else if err != nil {
		o.Code, o.Words = status.Code(err), status.Convert(err).Message()
	} else if reply.Put() != nil {
		o.Revision = reply.Put().Header.Revision
	} else {
		o.Revision = reply.Txn().Header.Revision
	}
	return o
}

func main() {
	seed, addresses := os.Args[1], os.Args[2:]
	running, stop := context.WithCancel(context.Background())
	go func() { io.Copy(io.Discard, os.Stdin); stop() }()
	quiet := zap.NewProductionConfig()
	quiet.Level.SetLevel(zap.ErrorLevel)
	var writers sync.WaitGroup
	var printing sync.Mutex
	// One client for each node, and as many that know all the nodes.
	for i := 0; i < 2*len(addresses); i++ {
		endpoints := addresses
		if i < len(addresses) {
			endpoints = addresses[i : i+1]
		}
		client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, LogConfig: &quiet})
		if err != nil {
			panic(err)
		}
		for j := 0; j < 6; j++ {
			writers.Add(1)
			go func(name string) {
				defer writers.Done()
				for turn := 0; running.Err() == nil; turn++ {
					o := write(client, fmt.Sprint(name, turn), turn)
					printing.Lock()
					json.NewEncoder(os.Stdout).Encode(o)
					printing.Unlock()
					time.Sleep(10 * time.Millisecond)
				}
			}(fmt.Sprintf("%s.%d.%d.", seed, i, j))
		}
	}
	writers.Wait()
}
